"""Tells what happened to one call: what its ends did, each packet's way, and the faults around it, in order of time."""

from itertools import groupby
from math import inf

from .causes import causes, cuts, journeys_of, packets_of
from .fleet import node_at
from .tap import ACK, FIN, RST, SYN, timestamps_in

MARGIN_S = 2
FLAGS = "FSRP."
KEPT_OF_A_RUN = 5
UNTOLD = ("back", "for_s", "counted_from", "late_syns")
ANSWERS = {0: "not mine", 1: "a handshake of mine", 2: "mine", 3: "unsure", 4: "a closed one of mine"}


def name_fault(fault):
    keys = "".join(f" {key.rstrip('_')}={value}" for key, value in fault.keys.items() if key not in UNTOLD)
    return f"{fault.action} {fault.target}".strip() + keys


def name_segment(segment, first_numbers, to_phone):
    """Numbers count from the first SYN each way, and a SYN shows its own."""
    flags = "".join(letter for bit, letter in enumerate(FLAGS) if segment.flags >> bit & 1)
    relative = f"+{(segment.sequence - first_numbers.get(to_phone, 0)) % 2**32}"
    words = [f"[{flags}]", f"seq {segment.sequence if segment.flags & SYN else relative}"]
    if segment.flags & ACK:
        words.append(f"ack +{(segment.ack - first_numbers.get(not to_phone, 0)) % 2**32}")
    words += [f"len {segment.size}"] * bool(segment.size) + [f"win {segment.window}"]
    if stamps := timestamps_in(segment.options):
        words.append("ts {}/{}".format(*stamps))
    return " ".join(words)


def name_hop(hop, start):
    node = hop.node.split("@")[0]
    place = {"balancer": node, "host": node, "kernel": f"kernel of {node}", "bounce": "bounced"}.get(hop.place)
    delay = f" (+{hop.at - start:.3f})" if hop.at - start > 0.2 else ""
    return f"{place or hop.place} {hop.note}".strip() + delay


def name_lookup(seen, first_numbers):
    backend, (balancer, number) = seen.node.split("@")[0], seen.note
    if seen.place == "lookup":
        return f"  {balancer} asks {backend} about seq +{(number - first_numbers.get(False, 0)) % 2**32}"
    return f"  {backend} answers {balancer}: {ANSWERS.get(number, number)}"


def fate(record, call, journey):
    if journey.arrived:
        return ""
    found = [each if isinstance(each, str) else name_fault(each) for each in causes(record, call, journey)]
    return f"  LOST TO {'; '.join(found)}" if found else "  DROPPED IN NO FAULT"


def packet_lines(record, call):
    """Yields the time, the line, and whether it is routine: a packet that arrived, and is no part of a handshake."""
    first_numbers = {}
    for each in packets_of(record, call):
        if not each.segment:
            yield each.at, name_lookup(each, first_numbers), True
        elif each.segment.flags & SYN and each.place == "phone":
            first_numbers.setdefault(each.to_phone, each.segment.sequence)
    for journey in journeys_of(record, call):
        way = " > ".join(name_hop(hop, journey.at) for hop in journey.hops)
        if journey.hops[0].place == "kernel" and not journey.to_phone:
            way = f"its gate > {way}"
        segment = name_segment(journey.as_sent, first_numbers, journey.to_phone)
        yield (journey.at, f"{'<' if journey.to_phone else '>'} {segment}: {way}{fate(record, call, journey)}",
               journey.arrived and not journey.segment.flags & (SYN | FIN | RST))


def own_events(call):
    yield from ((call.connected, f"connected, with {call.terms}"), (call.unmuted or inf, "the drag ends"),
                (call.side.quit, "the phone quits"), (call.ended, f"the phone ends: {call.how}"))
    for each in call.acceptances:
        yield from ((each.at, f"accepted by {each.server}, with {each.terms}"), (each.side.quit, "the server quits"),
                    (each.released, f"released by {each.server} {each.side.error or ''}"))


def surroundings(record, call):
    backends = call.offered_to
    balancers = {each.node for each in packets_of(record, call) if each.place == "balancer"}
    faults = [fault for backend in backends for fault in record.outages(backend) + record.starvations(backend)] + [
        fault for fault in record.faults if not fault.target or any(
            fault.hits(each) or cuts(fault, each) for each in balancers)]
    for fault in faults:
        yield fault.began, f"FAULT until {fault.ended:.3f}: {name_fault(fault)}"
    yield from ((each.asked, f"CHANGE acknowledged at {each.acknowledged:.3f}: {each.op} {each.backend} {each.extra}")
                for each in record.changes if each.backend in backends)
    yield from ((each.asked, f"SETTINGS {each.flag} {each.value}") for each in record.settings)
    yield from ((at, f"THE CARD of {node_at(address)} has dropped {inward} in and {outward} out")
                for at, address, inward, outward in record.card_drops if node_at(address) in backends | balancers)
    yield from ((at, f"STAMPS {value}") for at, value in record.switches)
    yield from ((at, f"STALL of the machine until {until:.3f}") for at, until in record.stalls)


def abridged(packets):
    for routine, run in groupby(packets, key=lambda each: each[2]):
        lines = [(at, line) for at, line, _ in run]
        if routine and (skipped := lines[KEPT_OF_A_RUN:-KEPT_OF_A_RUN]):
            lines[KEPT_OF_A_RUN:-KEPT_OF_A_RUN] = [(skipped[0][0], f"... {len(skipped)} more, and none was lost")]
        yield from lines


def lost_tries(record, call, start, end):
    """In short, which of TCP's tries met which fault."""
    lost = [(each.at, fate(record, call, each)) for each in journeys_of(record, call)
            if each.is_try and not each.arrived and start <= each.at <= end]
    for cause, run in groupby(lost, key=lambda each: each[1]):
        yield f"tries at {', '.join(sorted({f'{at:.1f}' for at, _ in run}, key=float))}:{cause}"


def tell(record, call, start=0, end=inf, whole=False):
    """The handshake, and all from a little before `start` to a little after `end`."""
    packets = sorted(each for each in packet_lines(record, call)
                     if start - MARGIN_S < each[0] < end + MARGIN_S or each[0] < call.connected + 0.001)
    since = max(start, call.dialled) - 3 * MARGIN_S
    until = min(end, max((at for at, *_ in packets), default=call.dialled)) + MARGIN_S
    lines = [(at, line) for at, line, _ in packets] if whole else [*abridged(packets)]
    lines += [(at, f"* {line}") for at, line in own_events(call) if at < inf]
    lines += [(at, f"* {line}") for at, line in surroundings(record, call) if since < at < until]
    return [*lost_tries(record, call, start, end), *(f"{at:.3f} {line}" for at, line in sorted(lines))]
