"""The phone of a connection that has gone is told so, and no other."""

from math import inf

from ..breach import Breach
from ..causes import RADIO, causes, is_first, is_stamped, journeys_of
from ..limits import LONGEST_WAIT_S
from ..record import Fault, first_clear
from ..tap import FIN, RST, SYN
from ..trace import journeys
from .changes import standing

TOLD_S, LATELY_S = 1, 10
WRITTEN_S, WRITTEN_S_PER_CONNECTION = 1, 0.0005  # How often a gate writes its connections to its folder.
SETTLED_S = 3  # After a fault, for a quorum to form and for claims to be fetched.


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
    own = [each for each in journeys_of(record, call) if each.at < due + 1]
    last = max((each.at for each in own if each.segment.flags & RST and each.to_phone == to_phone
                and not is_first(each.segment, call)), default=inf)  # That one answers another backend's handshake.
    found = [cause for each in own if each.at >= last and not each.arrived for cause in causes(record, call, each)]
    return any(cause == RADIO or isinstance(cause, Fault) and cause.overlaps(last - 1, last + 1) for cause in found)


def challenge_met_the_next_phone(record, call):
    """A RST that arrives ahead of a byte is challenged (RFC 5961), and only a port that is free answers with another.

    So it must have reached the server's kernel, and every byte before it too, unless a fault or the radio took that."""
    server, own = call.acceptances[0].server, journeys_of(record, call)
    rst = next((each for each in own if not each.to_phone and each.segment.flags & RST and each.at > call.side.quit
                and each.arrived and each.last.node == server), None)
    taken = min((each.dialled for each in record.calls_of[call.phone] if each.dialled > call.dialled), default=inf)
    answer = rst and next((each for each in journeys(record.sightings[call.phone]) if each.to_phone
                           and each.hops[0].node == server and 0 < each.at - rst.last.at < TOLD_S), None)
    if not answer or answer.last.at < taken or not 0 < (rst.segment.sequence - answer.segment.ack) % 2**32 < 2**31:
        return False
    return all(each.arrived or causes(record, call, each) for each in own if each.is_try and not each.to_phone
               and (each.segment.sequence - answer.segment.ack) % 2**32 < 2**31)


def still_missing(sent):
    """The tries whose last byte, or FIN, came with no copy."""
    def length(journey):
        return journey.segment.size + bool(journey.segment.flags & FIN)

    return [each for each in sent if each.is_try and not any(
        other.arrived and (each.segment.sequence + length(each) - 1 - other.segment.sequence) % 2**32 < length(other)
        for other in sent)]


def challenge_met_a_forced_removal(record, call, due):
    """The RST must have reached the phone, ahead of a byte that the radio or a fault took. No challenge goes back."""
    sent = [each for each in journeys_of(record, call) if each.to_phone and each.at < due + TOLD_S]
    return any(closure.backend == call.backend and closure.latest_deadline == inf
               and closure.deadline < due < closure.reopened for closure in record.closures) and any(
        each.arrived and each.segment.flags & RST for each in sent) and any(
        causes(record, call, each) for each in still_missing(sent))


def resets_arrive(record, seen):
    """TCP never repeats a RST, so one that was lost on its way is counted, and left to the next rule."""
    for call, who, sent, known in resets(record):
        if record.end - sent > LONGEST_WAIT_S or known < inf:
            seen[f"reset by {who}"] += 1
            if record.running_time(sent, min(known, record.end)) <= LONGEST_WAIT_S:
                continue
            if reset_was_lost(record, call, who != "its phone", sent):
                seen[f"reset by {who}, with the RST lost on its way"] += 1
            elif who == "its phone" and challenge_met_the_next_phone(record, call):
                seen["reset by its phone, whose port was taken before the challenge came"] += 1
            elif who == "a deadline" and challenge_met_a_forced_removal(record, call, sent):
                seen["reset by a forced removal, after bytes that were lost"] += 1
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
        own = journeys_of(record, call) if since < call.ended else ()
        for each in own:
            if (each.to_phone or each.segment.flags & (SYN | RST) or len(each.hops) < 2
                    or not since < each.at < min(call.ended, record.end - 2 * TOLD_S)):
                continue
            at_host = min((hop.at for hop in each.hops if hop.node == call.acceptances[0].server), default=inf)
            calm = is_calm(record, call, each) and is_recognised(record, call, each)
            if calm or not rebooted and each.hops[1].at < since + LATELY_S and at_host < inf:
                at = each.hops[1].at if calm else at_host  # A balancer in trouble may have held it.
                kind = "a reboot" if rebooted else "a close"
                seen[f"packets after {kind}, {'with' if is_stamped(record, call, each) else 'without'} a stamp"] += 1
                told = min((other.at for other in own if other.to_phone and other.segment.flags & RST
                            and other.at > each.at), default=inf)
                if record.running_time(at, min(told, call.ended, record.end)) > TOLD_S:
                    yield Breach(call, f"its packet of {at:.3f}, after {kind}, was reset at {told:.3f}", at, at + 1)
                    break


def silence_resets_nobody(record, seen):
    """While a crashed backend stays down and in the set, nothing proves that its connections have gone."""
    for call in record.calls.values():
        if call.how == "ECONNRESET" and call.acceptances and (crash := record.crash_of(call)):
            on_its_way = crash.in_force + record.options["rtt_ms"] / 2000
            until = min([crash.keys["back"], *(each.asked for each in record.changes if each.backend == crash.target
                                               and "--force" in each.extra and each.asked > crash.began)])
            if (on_its_way < call.ended < until and call.acceptances[0].side.quit == inf
                    and record.protected_until(call) == crash.began):
                yield Breach(call, f"it crashed at {crash.in_force:.3f}; reset at {call.ended:.3f}", crash.began)
