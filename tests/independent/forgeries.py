"""For each check, a small lie to add to a clean record. Each rebinds fields of a shallow copy, and alters nothing."""

from collections import defaultdict
from dataclasses import replace
from math import inf
from types import SimpleNamespace

from . import audit
from .checks import changes, connections, drains, floods, handshakes, nodes, placement, resets, strays, waits
from .fleet import BACKEND_NAMES, address_of
from .record import Closure, Fault, Foreign, Setting
from .tap import ACK, RST, SYN, Segment
from .trace import Sighting

ELSEWHERE = "backend:99@0"


class Sighted(dict):
    """Sightings in which every gate answers a poll as soon as it runs."""

    def next_poll_answer(self, _, at):
        return at


def survivor(record):
    return next(call for call in record.calls.values() if call.how == "open" and call.answers and not call.parts
                and record.protected_until(call) == inf and len(record.calls_of[call.phone]) == 1
                and not record.outages(call.backend))


def victim(record):
    return next(call for call in record.calls.values()
                if call.acceptances and not call.parts and record.crash_of(call)
                and len(record.calls_of[call.phone]) == 1)


def finished_stream(record):
    return next(call for call in connections.streams(record) if len(call.side.reads) > 2
                and connections.covered_until(record, call) == inf and not record.outages(call.backend))


def alter(record, call, **fields):
    record.calls = {**record.calls, "forged": replace(call, **fields)}


def reset(record):
    alter(record, survivor(record), how="ECONNRESET", ended=record.end)


def answer_twice(record):
    call = survivor(record)
    alter(record, call, answers=call.answers[:1] + call.answers)


def accept_twice(record):
    call = survivor(record)
    alter(record, call, acceptances=[*call.acceptances, replace(call.acceptances[0], server=ELSEWHERE)])


def misread_the_scale(record):
    call = survivor(record)
    alter(record, call, terms=call.terms._replace(own_scale=call.terms.own_scale + 1))


def offer_an_old_mtu(record):
    call = survivor(record)
    server, size = call.acceptances[0], handshakes.payload_in(call, 1360)
    record.settings = [Setting(0, 0, "--mtu", 1400, 0)]
    record.calls = {"forged": replace(call, terms=call.terms._replace(peer_mss=size + 1),
                                      acceptances=[replace(server, terms=server.terms._replace(own_mss=size))])}


def answer_late(record):
    call = survivor(record)
    alter(record, call, sent=[(at - 11, line) for at, line in call.sent])


def deliver_elsewhere(record):
    record.foreign = [Foreign(record.end, ELSEWHERE, survivor(record).phone, "kernel", 0x18, 1, 0)]


def accept_while_draining(record):
    closure, call = record.closures[-1], survivor(record)
    accepted = replace(call.acceptances[0], at=closure.shut + 0.002, server=f"{closure.backend}@0")
    record.closures = [closure._replace(reopening=inf)]
    alter(record, call, dialled=closure.shut - 0.999, offers=[(accepted.at, accepted.server)], acceptances=[accepted])


def outlive_deadline(record):
    call, at = survivor(record), record.end
    record.closures, record.end = [Closure(call.backend, at, at + 1, at + 1, inf, inf)], at + 16.1


def return_early(record):
    call, at = survivor(record), record.end
    record.closures, record.end = [Closure(call.backend, at, inf, inf, inf, inf)], at + 1.1
    record.waits = [(at, call.backend, True)]
    record.calls = {"forged": replace(call, acceptances=[replace(call.acceptances[0], released=inf)])}


def stray(record):
    record.foreign = [Foreign(record.end, ELSEWHERE, victim(record).phone, "host", 0x10, 0, 0)]


def reset_after_crash(record):
    call, at = survivor(record), record.end
    record.faults = [Fault(at, at, at + 5, "kill", call.backend, {"back": at + 5})]
    alter(record, call, how="ECONNRESET", ended=at + 4)


def close_quietly(record):
    call = survivor(record)
    alter(record, call, acceptances=[replace(call.acceptances[0], released=call.answers[-1][0])])


def offer_while_frozen(record):
    call, at = survivor(record), record.end
    record.faults = [Fault(at, at, at + 4, "freeze", call.backend, {"back": at + 4})]
    alter(record, call, offers=[(at + 2.1, call.acceptances[0].server)])


def answer_on_a_removed_port(record):
    alter(record, survivor(record), manner="shut port")


def hang_after_a_reboot(record):
    call, at = survivor(record), record.end
    segment = Segment(call.phone, ACK, 1, 0, b"", 0, 0)
    record.faults, record.end = [Fault(at, at, at + 1, "kill", call.backend, {"back": at + 1})], at + 10
    record.sightings = {call.phone: [Sighting(at + 5, place, node, False, segment, "")
                                     for place, node in (("phone", "phone"), ("balancer", "balancer:0"))]}
    record.calls = {"forged": call}


def hang_once_the_former_gate_is_back(record):
    """Another gate is still down, but the port was never that one's."""
    call, at = survivor(record), record.end + 1
    server = call.acceptances[0]
    former, other = [name for name in BACKEND_NAMES if name != call.backend][:2]
    segment = Segment(call.phone, ACK, 1, 0, b"", 0, 0)
    record.end += 10
    record.faults = [Fault(at, at, at + seconds, "kill", name.replace("backend", "gate"), {"back": at + seconds})
                     for name, seconds in ((former, 1), (other, 5))]
    record.sightings = Sighted({call.phone: [Sighting(at + 1.1, place, node, False, segment, "") for place, node in (
        ("phone", "phone"), ("balancer", "balancer:0"), ("host", server.server))]})
    earlier = replace(call, dialled=call.dialled - 1, acceptances=[replace(server, server=f"{former}@0")])
    call = replace(call, acceptances=[replace(server, released=at, side=replace(server.side, quit=at))])
    record.calls, record.calls_of = {"forged": call}, {call.phone: [earlier, call]}


def lose_weights(record):
    last = record.listings[-1]
    record.listings = [last._replace(backends=[{**each, "weight": 5} for each in last.backends])]


def lag_behind(record):
    record.forwarded = record.forwarded.copy()
    record.forwarded[address_of("balancer:0")] = [(record.end + 1, 0), (record.end + 4.1, 0)]


def learn_nothing_when_cut_off(record):
    at, counter = record.end, record.changes[-1].answer["version"]["counter"]
    record.faults = [Fault(at, at, at + 5, "lag", "balancer:0", {})]
    record.forwarded = {address_of("balancer:0"): [(at + 4.1, 0)], address_of("balancer:1"): [(at + 1, counter)]}


def stop_when_cut_off(record):
    keys = {"from_": "control:0-2", "for_s": 4}
    record.faults = [Fault(record.end, record.end, record.end + 4, "partition", "balancer:0", keys)]


def starve_the_heavy(record):
    """All that began with a weight of 2, since a small trial judges only their pool."""
    heavy = BACKEND_NAMES[1::2]
    record.calls = {key: call for key, call in record.calls.items() if call.backend not in heavy or key[1] % 2}


def steer_to_the_dead(record):
    record.faults = [Fault(record.end, record.end, record.end + 4, "kill", "gate:0", {"back": record.end + 4})]
    record.steered = [(record.end + 2.1, "backend:0", address_of("balancer:0"))]


def steer_long_after_starving(record):
    at = record.end
    record.faults = [Fault(at, at, at + 5, "kill", "gate:0", {"back": at + 5}),
                     Fault(at, at, at + 1, "starve", "balancer:0", {})]
    record.steered = [(at + 3.1, "backend:0", address_of("balancer:0"))]


def refuse_some(record):
    record.calls = {key: call if key[1] % 500 else replace(call, connected=inf) for key, call in record.calls.items()}


def drop_a_read(record):
    call = finished_stream(record)
    alter(record, call, side=replace(call.side, reads=call.side.reads[1:]))


def halt(record):
    call = finished_stream(record)
    record.losses, record.end = {}, record.end + 11
    first, *rest = call.side.reads
    alter(record, call, side=replace(call.side, reads=[first, *((at + 11, *read) for at, *read in rest)]))


def outlast_an_outage(record):
    call, at = survivor(record), record.end
    record.faults, record.end = [Fault(at, at, at + 1, "pause", call.backend, {})], at + 20
    alter(record, call, sent=[(at + 0.5, "")], answers=[(at + 12, "")])


def swallow_a_reset(record):
    call, at = survivor(record), record.end + 2
    server = call.acceptances[0]
    record.end += 13
    alter(record, call, acceptances=[replace(server, side=replace(server.side, quit=at))])


def ignore_a_reset(record):
    """The RST is in order, so what the server sends next is no challenge."""
    call, at = survivor(record), record.end + 2
    rst, ack = Segment(call.phone, RST, 0, 7, b"", 0, 0), Segment(call.phone, ACK, 0, 0, b"", 7, 0)
    server, record.end = call.acceptances[0].server, at + 11
    record.sightings = {call.phone: [Sighting(at + 0.1, "kernel", server, False, rst, ""),
                                     Sighting(at + 0.3, "host", server, True, ack, "")]}
    record.calls = {"forged": replace(call, parts=[{"ending": "abort"}], side=replace(call.side, quit=at),
                                      acceptances=[replace(call.acceptances[0], released=inf)])}
    record.calls_of = {call.phone: [call, replace(call, dialled=at + 0.2)]}


def lose_a_try(record):
    call, at = survivor(record), record.end + 5
    segment = Segment(call.phone, ACK, 1, 1, b"", 0, 0)
    record.end += 10
    record.sightings = {call.phone: [Sighting(at, "balancer", "balancer:0", False, segment, "")]}
    record.calls = {"forged": replace(call, sent=[(at, "")], answers=[(at + 4, "")], first_numbers={ELSEWHERE: 0})}


def ignore_an_ack(record):
    call, at = survivor(record), record.end + 5
    offer, ack = Segment(call.phone, SYN | ACK, 0, 0, b"", 1, 0), Segment(call.phone, ACK, 0, 1, b"", 1, 0)
    record.end += 10
    record.sightings = {call.phone: [Sighting(at, place, call.acceptances[0].server, each is offer, each, "")
                                     for place, each in (("host", offer), ("kernel", ack))]}
    record.calls = {"forged": replace(call, acceptances=[], first_numbers={ELSEWHERE: 0})}


def reset_a_fake_flow(record):
    segment = Segment("192.0.2.1 1", RST, 0, 0, b"", 0, 0)
    record.sightings = SimpleNamespace(of_fake_phones=lambda: [[Sighting(0, "host", ELSEWHERE, True, segment, "")]])


def repeat_freely(record):
    record.repeats = {"backend:0": [record.end + 5] * 521}


def turn_back_the_clock(record):
    call = next(call for call in record.calls.values() if call.how == "open" and len(call.offers) == 1
                and record.protected_until(call) == inf and len(record.calls_of[call.phone]) == 1)
    record.backwards = [(record.end + 17, call.phone, 2, 1)]


def wait_for_the_gate(record):
    call = next(call for call in record.calls.values() if call.node == "phone" and call.answers and call.how == "open"
                and record.protected_until(call) == inf)
    at = record.end + 3
    record.options = {"stamps": "on"}
    record.faults = [Fault(at, at, at + 3, "pause", call.backend.replace("backend", "gate"), {"for_s": 3})]
    alter(record, call, sent=[(0, ""), (at + 1, "")], answers=[(0, ""), (at + 3.1, "")])


def lose_a_balancer(record):
    status = record.audit["status"]
    record.audit = {"status": {**status, "balancers": [each for each in status["balancers"] if each["up"]][1:]}}


def miscount(record):
    record.miscounts = [[(record.end + each, "backend:0", -1) for each in (0, 4)]]


def die_unbidden(record):
    record.exits = [(record.end + 7, "gate", address_of("backend:0"))]


def withdraw_when_starved(record):
    at = record.end
    record.faults, record.finals = [Fault(at, at, at + 3, "starve", "balancer:0", {})], {"phone": at + 1.1}
    record.carried = defaultdict(list, {address_of("balancer:0"): [at]})


def forget_a_handshake(record):
    call, at = survivor(record), record.end + 5
    offer = Segment(call.phone, SYN | ACK, 0, 0, b"", 1, 0)
    record.faults, record.end = [], at + 10
    record.sightings = {call.phone: [Sighting(at, "host", call.acceptances[0].server, True, offer, "")]}
    record.calls = {"forged": replace(call, acceptances=[], connected=at, offers=[(at, call.acceptances[0].server)])}


def ask_nothing_with_a_bare_ack(record):
    """Its number is the next that the phone expects, so it draws no answer."""
    forget_a_handshake(record)
    [[offer]] = record.sightings.values()
    ack = offer.segment._replace(flags=ACK, sequence=1)
    record.sightings = {ack.phone: [offer, Sighting(offer.at + 1, "host", offer.node, True, ack, "")]}


FORGERIES = {
    handshakes.one_server_accepts: accept_twice,
    handshakes.terms_agree: misread_the_scale,
    drains.drained_means_empty: return_early,
    changes.changes_reach_the_cut_off: learn_nothing_when_cut_off,
    waits.tries_are_lost_only_to_faults: lose_a_try,
    handshakes.heard_handshakes_finish: ignore_an_ack,
    floods.floods_draw_little: reset_a_fake_flow,
    floods.repeats_keep_their_budget: repeat_freely,
    connections.connections_stay: reset,
    connections.bytes_are_right: answer_twice,
    waits.waits_are_short: answer_late,
    strays.no_other_kernel_gets_data: deliver_elsewhere,
    drains.draining_gets_nothing_new: accept_while_draining,
    drains.drains_end: outlive_deadline,
    strays.crashes_leave_no_strays: stray,
    resets.silence_resets_nobody: reset_after_crash,
    connections.servers_keep_connections: close_quietly,
    placement.ailing_backends_are_left_out: offer_while_frozen,
    changes.settings_take_effect: answer_on_a_removed_port,
    resets.gone_connections_are_reset: hang_after_a_reboot,
    changes.changes_last: lose_weights,
    changes.changes_spread: lag_behind,
    changes.cut_off_balancers_forward: stop_when_cut_off,
    placement.shares_are_fair: starve_the_heavy,
    placement.silent_gates_are_left_out: steer_to_the_dead,
    placement.phones_connect: refuse_some,
    connections.streams_are_whole: drop_a_read,
    waits.streams_keep_moving: halt,
    waits.waits_end_with_outages: outlast_an_outage,
    resets.resets_arrive: swallow_a_reset,
    connections.timestamps_never_go_back: turn_back_the_clock,
    waits.kernel_passes_without_gate: wait_for_the_gate,
    nodes.processes_end_only_when_told: die_unbidden,
    nodes.balancers_stay_in_service: withdraw_when_starved,
    handshakes.unanswered_handshakes_are_repeated: forget_a_handshake,
    audit.fleet_recovers: lose_a_balancer,
    audit.operator_is_told_the_truth: miscount,
}

# Each lies just outside the limits of an excuse.
NEAR_MISSES = [(placement.silent_gates_are_left_out, steer_long_after_starving),
               (handshakes.terms_agree, offer_an_old_mtu), (resets.resets_arrive, ignore_a_reset),
               (resets.gone_connections_are_reset, hang_once_the_former_gate_is_back),
               (handshakes.unanswered_handshakes_are_repeated, ask_nothing_with_a_bare_ack)]
