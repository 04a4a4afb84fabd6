"""The promises that are judged by following packets. They work as those of checks.py do."""

from collections import Counter
from math import inf

from .breach import Breach
from .causes import (RADIO, ROUTER, SPENT, balancer_faults, causes, gate_faults, handshake_homes, is_first,
                     is_stamped, journeys_of)
from .checks import LONGEST_WAIT_S, standing
from .record import Fault, first_clear
from .stream_checks import covered_until, waits_of
from .tap import ACK, RST, SYN

TRACED_WAIT_S, ACCEPT_S = 3, 3
TOLD_S, LATELY_S = 1, 10
WRITTEN_S, WRITTEN_S_PER_CONNECTION = 1, 0.0005  # How often a gate writes its connections to its folder.
SETTLED_S = 3  # After a fault, for a quorum to form and for claims to be fetched.
MOST_FOR_A_FAKE_SYN = 12
REPEATS_AT_ONCE, REPEATS_PER_S, REPEATS_PER_HANDSHAKE = 500, 20, 1 / 3  # Of each gate, by docs/floods.md.


def can_open(segment, call):
    """Only the handshake's ACK, the first segment or a keepalive proves the cookie."""
    return is_first(segment, call) or segment.size <= 1 and segment.sequence in call.first_numbers.values()


def comes_too_soon(call, journey, journeys):
    """Whether this cannot open the connection, and nothing that can has reached the kernel yet."""
    return not journey.to_phone and not can_open(journey.segment, call) and not any(
        not each.to_phone and each.last.place == "kernel" and each.segment.flags & (SYN | RST | ACK) == ACK
        and can_open(each.segment, call) and each.last.at < journey.last.at for each in journeys)


def has_a_twin(journey, journeys):
    """Whether a copy reached the kernel at the same moment, as when a balancer lets go of all that it has held."""
    return any(each.arrived and each.to_phone == journey.to_phone and each.segment[1:4] == journey.segment[1:4]
               and abs(each.last.at - journey.last.at) < 0.01 for each in journeys)


def tries_are_lost_only_to_faults(record, seen):
    """A loss or an outage excuses a wait of any length, but not a try that the fleet lost when nothing was wrong."""
    for call in (call for call in record.calls.values() if call.acceptances):
        waits = [(since, end) for since, start, end in waits_of(record, call) if end - start > TRACED_WAIT_S]
        for journey in (journeys := journeys_of(record, call) if waits else ()):
            if journey.is_try and not journey.arrived and not comes_too_soon(call, journey, journeys) and any(
                    since <= journey.at < end - 1 and journey.last.at < end for since, end in waits):
                seen["tries lost in long waits"] += 1
                seen["of those, by the lab's router"] += (found := causes(record, call, journey)) == [ROUTER]
                seen["documented limit: tries lost with a spent lookup"] += found == [SPENT]
                if not found and has_a_twin(journey, journeys):
                    seen["of those, with a copy that arrived"] += 1
                elif not found:
                    yield Breach(call, f"a try was lost at {journey.at:.3f}, in no fault", journey.at, journey.at)
                    break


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


def resets(record):
    """Yields the call, who reset it, when, and when the other end knew."""
    for call in (call for call in record.calls.values() if call.acceptances and not record.crash_of(call)):
        server = call.acceptances[0]
        if any(closure.backend == call.backend and closure.latest_deadline == inf and server.at < closure.reopening
               and closure.deadline < min(server.side.quit, call.side.quit) < inf for closure in record.closures):
            continue  # It was lost with a backend that was removed by force, before either end quit.
        if server.side.quit < call.ended:
            yield call, "its server", server.side.quit, call.ended
        elif call.side.quit < server.released and call.parts[0]["ending"] == "abort":
            yield call, "its phone", call.side.quit, server.released
        elif record.protected_until(call) < server.released < min(call.ended, record.switched_off) and not call.parts:
            yield call, "a deadline", server.released, call.ended


def reset_was_lost(record, call, to_phone, due):
    """Whether the radio or a fault took the last RST, or the ACK that challenged it."""
    journeys = [each for each in journeys_of(record, call) if each.at < due + 1]
    last = max((each.at for each in journeys if each.segment.flags & RST and each.to_phone == to_phone
                and not is_first(each.segment, call)), default=inf)  # That one answers another backend's handshake.
    found = [cause for each in journeys if each.at >= last and not each.arrived for cause in causes(record, call, each)]
    return any(cause == RADIO or isinstance(cause, Fault) and cause.overlaps(last - 1, last + 1) for cause in found)


def resets_arrive(record, seen):
    """TCP never repeats a RST, so one that was lost on its way is counted, and left to the next rule."""
    for call, who, sent, known in resets(record):
        if record.end - sent > LONGEST_WAIT_S or known < inf:
            seen[f"reset by {who}"] += 1
            if record.running_time(sent, min(known, record.end)) <= LONGEST_WAIT_S:
                continue
            if reset_was_lost(record, call, who != "its phone", sent):
                seen[f"reset by {who}, with the RST lost on its way"] += 1
            else:
                yield Breach(call, f"reset by {who} at {sent:.3f}, which was known at {known:.3f}", sent, sent + 10)


def gone(record):
    """Yields each call whose server has lost it, since when, and whether by a reboot."""
    for call in (call for call in record.calls.values() if call.acceptances):
        if (crash := record.crash_of(call)) and crash.ended < call.ended:
            yield call, crash.ended, True
    yield from ((call, call.acceptances[0].released, False) for call, who, *_ in resets(record) if who != "its phone")


def is_calm(record, call, journey):
    """Whether every member's gate answers its balancer and there is a quorum, as far as faults and changes go."""
    at, balancers = journey.at, [hop.node for hop in journey.hops if hop.place == "balancer"]
    return balancers and None not in standing(record, call.backend, at)[0] and not any(
        fault.overlaps(at - SETTLED_S, at + TOLD_S) for fault in record.faults if fault.target and (
            fault.action != "freeze" and not fault.target.startswith("balancer") or fault.hits(balancers[0]))
    ) and not any(each.asked - TOLD_S < at < each.acknowledged + SETTLED_S and each.op in ("add", "remove")
                  for each in record.changes)


def was_written_down(record, call):
    """Whether its gate ran for long enough between its opening and its host's crash."""
    if not (crash := record.crash_of(call)):
        return True
    server = call.acceptances[0]
    held = sum(each.server == server.server and each.at < crash.began < each.released
               for each in record.acceptances.values())
    period = WRITTEN_S + WRITTEN_S_PER_CONNECTION * held
    halts = [(fault.began, record.sightings.next_poll_answer(call.backend, fault.ended))
             for fault in record.halts(call.backend) if fault.began < crash.began]
    return first_clear(server.at, period, halts) + period < crash.began


def is_recognised(record, call, journey):
    """Without a stamp, the proof needs the gate's folder, and no SYN flood before."""
    if is_stamped(record, call, journey):
        return True
    floods = [fault for fault in record.faults if fault.keys.get("kind") == "syn" and fault.began < journey.at + TOLD_S]
    losses = [fault for fault in record.halts(call.backend)
              if fault.lost_state and fault.overlaps(call.dialled, journey.at)]
    return not floods and not losses and was_written_down(record, call)


def gone_connections_are_reset(record, seen):
    """At the phone's next packet: always if that reaches a host that has lately closed it, and otherwise in a calm."""
    for call, since, rebooted in gone(record):
        journeys = journeys_of(record, call) if since < call.ended else ()
        for each in journeys:
            if (each.to_phone or each.segment.flags & (SYN | RST) or len(each.hops) < 2
                    or not since < each.at < min(call.ended, record.end - 2 * TOLD_S)):
                continue
            at = each.hops[1].at
            lately = not rebooted and at < since + LATELY_S and any(
                hop.node == call.acceptances[0].server for hop in each.hops)
            if lately or is_calm(record, call, each) and is_recognised(record, call, each):
                kind = "a reboot" if rebooted else "a close"
                seen[f"packets after {kind}, {'with' if is_stamped(record, call, each) else 'without'} a stamp"] += 1
                told = min((other.at for other in journeys if other.to_phone and other.segment.flags & RST
                            and other.at > each.at), default=inf)
                if record.running_time(at, min(told, call.ended, record.end)) > TOLD_S:
                    yield Breach(call, f"its packet of {at:.3f}, after {kind}, was reset at {told:.3f}", at, at + 1)
                    break


def timestamps_never_go_back(record, seen):
    """Two servers may send to a port that is reused, or whose SYN both had, so those are left out."""
    for at, phone, newest, value in record.backwards:
        call, *others = record.calls_of[phone]
        if not others and len(call.offered_to) == 1 and at < min(covered_until(record, call), call.ended):
            yield Breach(call, f"a timestamp went back by {(newest - value) % 2**32} at {at:.3f}", at - 2, at)


def floods_draw_little(record, seen):
    """A fake flow is sent no RST, and nothing unless it sent a SYN."""
    offered = drawn = 0
    for sightings in record.sightings.of_fake_phones():
        answers = [each for each in sightings if each.place == "host" and each.to_phone]
        syns = [each for each in sightings if each.place == "host" and not each.to_phone and each.segment.flags == SYN]
        seen["fake flows"] += 1
        offered, drawn = offered + bool(syns), drawn + len(answers)
        seen["most packets drawn by a fake flow"] = max(seen["most packets drawn by a fake flow"], len(answers))
        if len(answers) > len(syns) * MOST_FOR_A_FAKE_SYN or any(each.segment.flags & RST for each in answers):
            yield (f"[{answers[0].segment.phone}] sent {len(syns)} SYNs, and drew from {answers[0].node} these times "
                   f"and flags: {[(round(each.at, 3), each.segment.flags) for each in answers]}")
    seen["packets drawn by a fake SYN, on average"] = drawn / max(1, offered)


def repeats_keep_their_budget(record, seen):
    """In every span of whole seconds. A gate that starts has a new budget, and a server may note a handshake late."""
    for backend, repeats in record.repeats.items():
        seen["SYN-ACKs repeated to fake flows"] += len(repeats)
        sent = Counter(map(int, repeats))
        accepted = Counter(int(each.at) for each in record.acceptances.values() if each.backend == backend)
        # One that a firewall then drops has finished at the gate.
        accepted |= Counter(int(at) for call in record.calls.values() if call.connected < inf
                            for at, server in call.offers if server.split("@")[0] == backend)
        halts = [fault for fault in record.halts(backend) if fault.action != "pause"]
        for first in sent:
            spent, earned = 0, REPEATS_PER_HANDSHAKE * (accepted[first - 1] + accepted[first])
            for last in range(first, max(sent) + 1):
                spent, earned = spent + sent[last], earned + REPEATS_PER_S + REPEATS_PER_HANDSHAKE * accepted[last + 1]
                starts = sum(first - 1 < fault.ended and fault.keys["back"] < last + 2 for fault in halts)
                if spent > REPEATS_AT_ONCE * (1 + starts) + earned:
                    yield f"{backend} repeated {spent} SYN-ACKs from {first} to {last + 1}, and had earned {earned:.0f}"
                    return
