"""A connection that is kept must also keep working."""

from bisect import bisect_right
from itertools import accumulate
from math import inf

from ..breach import Breach
from ..causes import ROUTER, causes, journeys_of
from ..fleet import BACKEND_NAMES
from ..limits import LONGEST_WAIT_S
from ..tap import ACK, FIN, RST, SYN
from .connections import covered_until, directions, streams
from .handshakes import can_open

TRACED_WAIT_S = 3


def waits_are_short(record, seen):
    outages = {name: record.outages(name) for name in BACKEND_NAMES}
    for call in record.calls.values():
        until, since, answered = min(record.protected_until(call), call.ended, record.end), inf, 0
        for index, (sent, _) in enumerate(call.sent):
            since = sent if sent > answered else since  # When the call last had nothing unanswered.
            answered = call.answers[index][0] if index < len(call.answers) else inf
            end = min(answered, until)
            if end - sent > 0.5 and not record.lost(call, since, end) and not any(
                    fault.overlaps(since, end) for _, home in call.homes() for fault in outages[home]):
                wait = record.running_time(sent, end)
                seen["longest wait, s"] = max(seen["longest wait, s"], wait)
                if wait > LONGEST_WAIT_S:
                    yield Breach(call, f"waited {wait:.1f} s from {sent:.3f}", since, end)
                    break


def stream_waits(call, until):
    """Yields when a direction last had nothing outstanding, and each span in which it had and nothing arrived."""
    for _, _, sender, receiver in directions(call):
        written = list(accumulate(size or 1 for _, size in sender.writes))
        position, last, since = 0, receiver.listening, 0
        for at, size, _ in [*receiver.reads, (inf, 0, 0)]:
            if (index := bisect_right(written, position)) < len(written):
                wrote = sender.writes[index][0]
                since = wrote if wrote > last or not since else since
                if max(wrote, last) < until:
                    yield since, max(wrote, last), min(at, until)
            position, last = position + (size or 1), at


def message_waits(call, until):
    since, answered = inf, 0
    for index, (sent, _) in enumerate(call.sent):
        since = sent if sent > answered else since
        answered = call.answers[index][0] if index < len(call.answers) else inf
        yield since, sent, min(answered, until, call.ended)


def waits_of(record, call):
    """Those of over half a second, while the call was covered."""
    waits = [*message_waits(call, record.end), *(stream_waits(call, record.end) if call.parts else ())]
    return [(since, start, until) for since, start, end in waits
            if end - start > 0.5 and (until := min(end, covered_until(record, call))) - start > 0.5]


def long_waits(record, call):
    """Those that no loss explains, each with the outages of its backend that it met."""
    for since, start, end in waits_of(record, call):
        if not record.lost(call, since, end):
            yield since, start, end, [fault for fault in record.outages(call.backend) if fault.overlaps(since, end)]


def streams_keep_moving(record, seen):
    for call in streams(record):
        for since, start, end, outages in long_waits(record, call):
            if not outages:
                wait = record.running_time(start, end)
                seen["longest halt of a stream, s"] = max(seen["longest halt of a stream, s"], wait)
                if wait > LONGEST_WAIT_S:
                    yield Breach(call, f"halted for {wait:.1f} s from {start:.3f}", since, end)


def other_troubles(record):
    """The faults that may lose any connection's packets."""
    return [fault for fault in record.faults if fault.action == "flood"
            or "balancer" in fault.target + fault.keys.get("from_", "")]


def waits_end_with_outages(record, seen):
    """An outage excuses a wait only until TCP's next try, which comes within as long again as it had waited."""
    troubles = other_troubles(record)
    for call in (call for call in record.calls.values() if call.acceptances):
        for since, start, end, outages in long_waits(record, call):
            if outages and not any(fault.overlaps(since, end) for fault in troubles):
                back = max(fault.ended for fault in outages)
                late = record.running_time(max(start, back + (back - since)), end)
                seen["longest wait past an outage, s"] = max(seen["longest wait past an outage, s"], late)
                if late > LONGEST_WAIT_S:
                    yield Breach(call, f"waited from {start:.3f} to {end:.3f}; gate back at {back:.3f}", since, end)
                    break


def kernel_passes_without_gate(record, seen):
    """Stamped connections go on while their gate's process is down. Other faults delay some, so most must."""
    if record.options["stamps"] != "on":
        return
    asked = answered = 0
    for backend in BACKEND_NAMES:
        outages = record.outages(backend)
        calls = [call for call in record.calls.values()
                 if call.backend == backend and call.node == "phone" and call.answers]
        for fault in (fault for fault in outages if fault.target.startswith("gate:")):
            back = fault.keys.get("back") or fault.began + fault.keys["for_s"]
            if any(each.overlaps(fault.began, back) for each in outages if each.target == backend):
                continue
            for call in calls:
                if call.answers[0][0] < fault.began and record.protected_until(call) > back:
                    waits = [end for _, start, end in message_waits(call, inf) if fault.in_force < start < back - 1]
                    asked, answered = asked + len(waits), answered + sum(end < back for end in waits)
    seen["messages sent to a gate that was down"], seen["of those, answered before it was back"] = asked, answered
    if answered < asked / 2:
        yield f"only {answered} of {asked} messages were answered while their gate was down"


def comes_too_soon(call, journey, journeys):
    """Whether this cannot open the connection, and nothing that can has reached the kernel yet."""
    return not journey.to_phone and not can_open(journey.segment, call) and not any(
        not each.to_phone and each.last.place == "kernel" and each.segment.flags & (SYN | RST | ACK) == ACK
        and can_open(each.segment, call) and each.last.at < journey.last.at for each in journeys)


def has_a_twin(journey, journeys):
    """Whether a copy reached the kernel at the same moment, as when a balancer lets go of all that it has held."""
    return any(each.arrived and each.to_phone == journey.to_phone and each.segment[1:4] == journey.segment[1:4]
               and abs(each.last.at - journey.last.at) < 0.01 for each in journeys)


def was_acknowledged(journey, journeys):
    """Whether its sender had heard that all of it was there, before a balancer that held it let it go."""
    end = journey.segment.sequence + journey.segment.size + bool(journey.segment.flags & FIN)
    return any(each.arrived and each.to_phone != journey.to_phone and each.segment.flags & (SYN | RST | ACK) == ACK
               and journey.at < each.last.at < journey.last.at and (each.segment.ack - end) % 2**32 < 2**22
               for each in journeys)


def tries_are_lost_only_to_faults(record, seen):
    """A loss or an outage excuses a wait of any length, but not a try that the fleet lost when nothing was wrong."""
    for call in (call for call in record.calls.values() if call.acceptances):
        waits = [(since, end) for since, start, end in waits_of(record, call) if end - start > TRACED_WAIT_S]
        for journey in (journeys := journeys_of(record, call) if waits else ()):
            if journey.is_try and not journey.arrived and any(
                    since <= journey.at < end - 1 and journey.last.at < end for since, end in waits):
                seen["tries lost in long waits"] += 1
                seen["of those, by the lab's router"] += (found := causes(record, call, journey)) == [ROUTER]
                if not found and comes_too_soon(call, journey, journeys):
                    seen["of those, ahead of the first segment"] += 1
                elif not found and (has_a_twin(journey, journeys) or was_acknowledged(journey, journeys)):
                    seen["of those, with a copy that arrived"] += 1
                elif not found:
                    yield Breach(call, f"a try was lost at {journey.at:.3f}, in no fault", journey.at, journey.at)
                    break
