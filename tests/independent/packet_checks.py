"""The promises that are judged by following packets. They work as those of checks.py do."""

from collections import defaultdict
from math import inf, sqrt

from .breach import Breach
from .causes import RADIO, ROUTER, causes, gate_faults, handshake_homes, is_first, journeys_of, packets_of
from .checks import LONGEST_WAIT_S
from .record import Fault
from .stream_checks import covered_until, waits_of
from .tap import ACK, RST, SYN, timestamps_in
from .trace import FAKE_SAMPLE

TRACED_WAIT_S, ACCEPT_S = 3, 3
TICK_MS = 16384
CLOCK_ERROR_MS = 100  # A SYN cookie takes the timestamp's low 6 bits, and a tap is a little later than the kernel.
ANSWERS_TO_A_FAKE_SYN, ANSWERS_TO_A_START, KEPT_WAITING_S = 9, 2, 16


def tries_are_lost_only_to_faults(record, seen):
    """A loss or an outage excuses a wait of any length, but not a try that the fleet lost when nothing was wrong."""
    for call in (call for call in record.calls.values() if call.acceptances):
        waits = [(since, end) for since, start, end in waits_of(record, call) if end - start > TRACED_WAIT_S]
        for journey in journeys_of(record, call) if waits else ():
            if journey.is_try and not journey.arrived and any(
                    since <= journey.at < end - 1 and journey.last.at < end for since, end in waits):
                seen["tries lost in long waits"] += 1
                seen["of those, by the lab's router"] += (found := causes(record, call, journey)) == [ROUTER]
                if not found:
                    yield Breach(call, f"a try was lost at {journey.at:.3f}, in no fault", journey.at, journey.at)
                    break


def heard_handshakes_finish(record, seen):
    """A lost ACK excuses every wait, and a gate's later loss of state ends the cover. Neither may hide a deaf gate."""
    for call in record.calls.values():
        accepted = min((each.at for each in call.acceptances), default=inf)
        if call.connected == inf or accepted < call.connected + 1:
            continue
        until = min(accepted, record.protected_until(call), call.ended, record.end)
        for journey in journeys_of(record, call):
            at, segment = journey.at, journey.segment
            if journey.to_phone or segment.flags & (SYN | RST | ACK) != ACK or at >= until:
                continue
            homes = handshake_homes(record, call, segment)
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
        elif record.protected_until(call) < server.released < call.ended and not call.parts:
            yield call, "a deadline", server.released, call.ended


def outages_from(record, call, at):
    """The outage of its gate at that time, if any, and those that followed with under a second between."""
    for fault in sorted(record.halts(call.backend)):
        if fault.overlaps(at - 1, at + 1):
            at = max(at, fault.ended)
            yield fault


def reset_was_lost(record, call, to_phone, due):
    """Whether the radio or a fault took the last RST, or the ACK that challenged it. A gate must repeat its own."""
    journeys = [each for each in journeys_of(record, call) if each.at < due + 1]
    last = max((each.at for each in journeys if each.segment.flags & RST and each.to_phone == to_phone
                and not is_first(each.segment, call)), default=inf)  # That one answers another backend's handshake.
    lost = [each for each in journeys if each.at >= last and not each.arrived
            and not (to_phone and each.to_phone and each.last.place == "kernel")]
    found = [cause for each in lost for cause in causes(record, call, each)]
    if not to_phone and not any(each.at > last for each in journeys):
        found += record.halts(call.backend)  # A starting gate's probe has used up the kernel's challenge.
    return any(cause == RADIO or isinstance(cause, Fault) and cause.overlaps(last - 1, last + 1) for cause in found)


def resets_arrive(record, seen):
    """TCP never repeats a RST, so one that was lost on its way is counted and not judged.

    One that could not leave a server is due when the gate is back, unless that ran in threads and lost its state.
    """
    for call, who, sent, known in resets(record):
        to_phone = who != "its phone"
        outages = list(outages_from(record, call, sent)) if to_phone else []
        due = max([sent, *(fault.ended for fault in outages)])
        if record.end - due > LONGEST_WAIT_S or known < inf:
            seen[f"reset by {who}"] += 1
            if record.running_time(due, min(known, record.end)) <= LONGEST_WAIT_S:
                continue
            if reset_was_lost(record, call, to_phone, due):
                seen[f"reset by {who}, with the RST lost on its way"] += 1
            elif record.options["engine"] == "udp" and any(fault.lost_state for fault in outages):
                seen[f"reset by {who}, and forgotten with the gate's state"] += 1
            else:
                yield Breach(call, f"reset by {who} at {sent:.3f}, which was known at {known:.3f}", sent, due + 10)


def ahead_of_the_clock(record, call, value, at):
    """Whether a timestamp had yet to come on the server's own clock, which shows in its kernel's SYN-ACK."""
    return any(0 < (value - timestamps_in(each.segment.options)[0] - round((at - each.at) * 1000)
                    + CLOCK_ERROR_MS) % 2**32 < TICK_MS + 2 * CLOCK_ERROR_MS
               for each in packets_of(record, call)
               if each.place == "kernel" and each.segment.flags == SYN | ACK and timestamps_in(each.segment.options))


def timestamps_never_go_back(record, seen):
    """Two servers may send to a port that is reused, or whose SYN both had, so those are left out.

    A gate that loses its state while it is ahead of the clock cannot know the last timestamp (docs/stamps.md). That is
    counted, and the checks of waits judge it.
    """
    for at, phone, newest, value in record.backwards:
        call, *others = record.calls_of[phone]
        if others or len(homes := call.offered_to) != 1:
            continue
        if at < min(covered_until(record, call), call.ended):
            losses = [fault for fault in record.outages(*homes)
                      if fault.lost_state and fault.overlaps(max(call.dialled, at - TICK_MS / 1000), at)]
            if any(ahead_of_the_clock(record, call, newest, fault.began) for fault in losses):
                seen["timestamps that went back after a gate lost its state while ahead"] += 1
            else:
                yield Breach(call, f"a timestamp went back by {(newest - value) % 2**32} at {at:.3f}", at - 17, at)


def too_many_kept(record, server, spans):
    """A gate keeps 32 handshakes waiting, and one for each 64 connections. A sample may be four deviations over."""
    held = [each for each in record.acceptances.values() if each.server == server]
    for start, end in spans:
        connections = max(sum(each.at < at < each.released for each in held) for at in (start, end))
        due = (32 + connections / 64) / FAKE_SAMPLE
        if (count := sum(first <= end <= last for first, last in spans)) > due + 4 * sqrt(due):
            yield f"{server} kept about {count * FAKE_SAMPLE} fake handshakes waiting at {end:.3f}"
            return


def floods_draw_little(record, seen):
    """What a fake flow's address is sent, by docs/floods.md: never a RST, and nothing unless it sent a SYN."""
    kept = defaultdict(list)
    for sightings in record.sightings.of_fake_phones():
        answers = [each for each in sightings if each.place == "host" and each.to_phone]
        syns = [each for each in sightings if each.place == "host" and not each.to_phone and each.segment.flags == SYN]
        seen["fake flows"] += 1
        if not answers:
            continue
        first, last = answers[0], max(each.at for each in answers)
        backend = first.node.split("@")[0]
        starts = [fault for fault in record.outages(backend)
                  if fault.action in ("kill", "stop") and fault.overlaps(first.at - 1, last)]
        returns = {each.reopening for each in record.closures if each.backend == backend and each.latest_deadline < inf
                   and max(first.at, each.deadline) < each.reopening < last}
        kept_waiting = last - min([*returns, *(fault.began for fault in starts if fault.lost_state)], default=last)
        usual = len(syns) * (ANSWERS_TO_A_FAKE_SYN + ANSWERS_TO_A_START * (len(starts) + len(returns)))
        most = usual + len(syns) * (kept_waiting // KEPT_WAITING_S)
        if len(answers) > usual:
            kept[first.node].append((first.at, last))
        seen["most packets drawn by a fake flow"] = max(seen["most packets drawn by a fake flow"], len(answers))
        if len(answers) > most or any(each.segment.flags & RST for each in answers):
            yield (f"[{first.segment.phone}] sent {len(syns)} SYNs, and drew from {first.node} these times and flags: "
                   f"{[(round(each.at, 3), each.segment.flags) for each in answers]}")
    for server, spans in kept.items():
        seen["fake flows that drew more, as if kept waiting"] += len(spans)
        yield from too_many_kept(record, server, spans)
