"""The promises about streams, and about what a gate does to a connection. They work as those of checks.py do."""

import zlib
from bisect import bisect_right
from itertools import accumulate
from math import inf

from .breach import Breach
from .checks import LONGEST_WAIT_S, NAMES
from .stream import content


def streams(record):
    return [call for call in record.calls.values() if call.parts and call.acceptances]


def directions(call):
    """Yields the sender's name, its part of the script, its side and the receiver's."""
    sides = call.side, call.acceptances[0].side
    yield "phone", call.parts[0], *sides
    yield "server", call.parts[1], *reversed(sides)


def covered_until(record, call):
    return min(record.protected_until(call), call.side.quit)


def streams_are_whole(record, seen):
    for call in streams(record):
        until, server = covered_until(record, call), call.acceptances[0]
        seen["streams"] += 1
        if server.side.failed < until:
            yield Breach(call, f"its server got {server.side.error} at {server.side.failed:.3f}")
        for sender, part, _, receiver in directions(call):
            due, position = content(f"{sender} {call.name}", part), 0
            for at, size, checksum in receiver.reads:
                if checksum != zlib.crc32(due[position:position + size]):
                    yield Breach(call, f"wrong bytes from the {sender} at offset {position}, at {at:.3f}", at, at)
                    break
                if not size and position < len(due) and at < until:
                    yield Breach(call, f"what the {sender} sent ended at {position} of {len(due)}, at {at:.3f}", at)
                position += size
            seen[f"MB from {sender}s"] += position / 1e6
            if until == inf and (position < len(due) or all(size for _, size, _ in receiver.reads)):
                yield Breach(call, f"{position} of {len(due)} bytes came from the {sender}, and no FIN",
                             receiver.reads[-1][0] if receiver.reads else 0)
        if until == inf:
            seen[f"streams to their end: {call.manner.split()[0]}"] += 1
            seen["streams to their end: through a gate's outage"] += any(
                fault.overlaps(call.side.listening, call.ended) for fault in record.outages(call.backend))
            seen["streams to their end: on a reused port"] += record.calls_of[call.phone][0] is not call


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
    for backend in NAMES:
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
