"""Promise 1 begins when the phone's `connect` returns, so its handshake must finish, once and on the same terms."""

from math import inf

from ..breach import Breach
from ..causes import balancer_faults, causes, gate_faults, handshake_homes, is_first, journeys_of, packets_of
from ..host_tap import LABEL, TUNNEL
from ..limits import PROPAGATION_S
from ..tap import ACK, RST, SYN

ACCEPT_S = 3
REPEAT_S = 2  # The first repeat is due after 1 s, and the second after 3.
COOKIE_PACKETS = (576, 1280, 1400, 1460)  # A phone's segment size is rounded down to fit one of these.


def can_open(segment, call):
    """Only the handshake's ACK, the first segment or a keepalive proves the cookie."""
    return is_first(segment, call) or segment.size <= 1 and segment.sequence in call.first_numbers.values()


def heard_handshakes_finish(record, seen):
    """A lost ACK excuses every wait, and must not hide a deaf gate."""
    for call in record.calls.values():
        accepted = min((each.at for each in call.acceptances), default=inf)
        if call.connected == inf or accepted < call.connected + 1:
            continue
        until = min(accepted, record.protected_until(call), call.ended, record.end)
        for journey in journeys_of(record, call):
            at, segment = journey.at, journey.segment
            if journey.to_phone or segment.flags & (SYN | RST | ACK) != ACK or at >= until or not can_open(
                    segment, call):
                continue
            homes = handshake_homes(record, call, segment)
            if any(balancer_faults(record, hop.node, homes, hop.at) for hop in journey.hops if hop.place == "balancer"):
                at = journey.last.at  # That fault held it up, and it is heard when it arrives.
            if homes and (journey.arrived or not causes(record, call, journey)) and not any(
                    gate_faults(record, home, at, at + ACCEPT_S) for home in homes):
                seen["late handshakes that were heard"] += 1
                late = record.running_time(at, until)
                seen["longest from then until accepted, s"] = max(seen["longest from then until accepted, s"], late)
                if late > ACCEPT_S:
                    yield Breach(call, f"its ACK of {at:.3f} met no fault, and was not accepted", at, at + ACCEPT_S)
                break


def asks_for_the_ack(segment, numbers):
    """A draining gate sends a bare ACK with its SYN-ACK's numbers. A connected phone answers that as a keepalive."""
    return segment.flags & SYN or (segment.flags == ACK and (segment.sequence, segment.ack) in numbers)


def unanswered_handshakes_are_repeated(record, seen):
    """Otherwise a server that speaks first never learns of a phone whose ACK was lost. Only a flood may cost that."""
    floods = [fault for fault in record.faults if fault.keys.get("kind") == "syn"]
    for call in (call for call in record.calls.values() if call.connected < inf and len(call.offers) == 1):
        [(at, server)] = call.offers
        home, due = server.split("@")[0], at + REPEAT_S
        until = min(record.end, call.ended, record.protected_until(call), *(each.at for each in call.acceptances))
        if (until < due or record.running_time(at, until) < REPEAT_S or any(fault.began < due for fault in floods)
                or gate_faults(record, home, at, due)):
            continue
        seen["handshakes that needed a repeat"] += 1
        sent = [each for each in packets_of(record, call) if each.place == "host" and each.to_phone]
        numbers = {(each.segment.sequence, each.segment.ack) for each in sent if each.segment.flags & SYN}
        repeats = [each.at for each in sent if each.at > at + 0.001 and asks_for_the_ack(each.segment, numbers)]
        if record.running_time(at, min([until, *repeats])) >= REPEAT_S:
            yield Breach(call, f"its SYN-ACK of {at:.3f} was not repeated", at, due)


def one_server_accepts(record, _):
    for call in (call for call in record.calls.values() if len(call.acceptances) > 1):
        yield Breach(call, f"accepted by {[f'{each.server} at {each.at:.3f}' for each in call.acceptances]}")


def payload_in(call, packet):
    return packet - (60 if ":" in call.phone else 40) - 12 * call.terms.timestamps


def least_mss(call):
    sizes = [payload_in(call, size) for size in COOKIE_PACKETS]
    return min(max(size for size in sizes if size <= call.terms.own_mss), call.acceptances[0].terms.own_mss)


def most_mss(record, call):
    """The gate makes the offer, by the fleet's MTU. The socket's own size is its device's, which may trail a change."""
    server = call.acceptances[0]
    lowest = min(record.setting("--mtu", 1500, 0, server.at))
    if server.terms.own_mss < payload_in(call, lowest - TUNNEL - LABEL):
        return server.terms.own_mss
    in_force = max(record.setting("--mtu", 1500, call.dialled - PROPAGATION_S, server.at))
    return max(server.terms.own_mss, payload_in(call, in_force - TUNNEL - LABEL))


def terms_agree(record, seen):
    """Both kernels must end the handshake with the same options, however a gate helped it along."""
    for call in record.calls.values():
        if call.acceptances and call.terms:
            phone, server = call.terms, call.acceptances[0].terms
            seen["handshakes whose terms were compared"] += 1
            if ((phone.timestamps, phone.sack, phone.own_scale, phone.peer_scale)
                    != (server.timestamps, server.sack, server.peer_scale, server.own_scale)
                    or not least_mss(call) <= server.peer_mss <= phone.own_mss
                    or phone.peer_mss > most_mss(record, call)):
                yield Breach(call, f"the phone has {phone}, and the server {server}", end=call.acceptances[0].at)
