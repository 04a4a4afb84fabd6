"""The promises. Each check yields every breach, and leaves in `seen` how much it had to judge."""

from collections import Counter, defaultdict
from itertools import pairwise
from math import exp, inf, lgamma, log

from .breach import Breach
from .causes import journeys_of
from .faults import LEFT_OUT_S, PROPAGATION_S
from .fleet import ALL_BALANCERS, BACKENDS, BALANCER_NAMES, DRAIN_DEADLINE_S, SPARE_BACKEND, WEIGHTS, address_of
from .host_tap import LABEL, TUNNEL
from .record import AILMENTS, first_clear, names
from .tap import SYN, follows

LONGEST_WAIT_S = 10
PAST_DEADLINE_S = 15
SHARE_ERROR = 0.10
SHARE_SAMPLE = 2500
CONNECT_SUCCESS = 0.999
NOTICE_S = 1  # For a server to note that it has accepted or lost a connection.
COOKIE_PACKETS = (576, 1280, 1400, 1460)  # A phone's segment size is rounded down to fit one of these.
OLD_COOKIE_CHANCE = {False: 1 / 512, True: 1 / 16384}  # Without a stamp and with one, by docs/guarantees.md.
UNLIKELY = 1e-4
BY_CHOICE = ("open", "hung up", "vanished")
NAMES = [f"backend:{index}" for index in range(SPARE_BACKEND + 1)]


def connections_stay(record, seen):
    for call in record.calls.values():
        if call.connected == inf:
            continue
        until = record.protected_until(call)
        seen["connections"] += 1
        seen["accepted 3 s or more after the phone connected"] += any(
            each.at > call.connected + 3 for each in call.acceptances)
        seen["answers"] += len(call.answers)
        if call.how == "open" and until == inf:
            seen[f"kept to the end: {call.manner} IPv{6 if ':' in call.phone else 4} {call.node}"] += 1
        if call.how not in BY_CHOICE and call.ended < until:
            yield Breach(call, f"{call.how} at {call.ended:.3f}")
        elif call.how == "open" and until == inf and len(call.answers) < len(call.sent):
            yield Breach(call, f"never got an answer to what it sent at {call.sent[len(call.answers)][0]:.3f}")
        else:
            continue
        seen["broken, and had been accepted" if call.acceptances else "broken, in a handshake"] += 1


def servers_keep_connections(record, seen):
    """A close whose RST is lost or comes late is still a close. A drain's deadline needs a quorum's word."""
    for call in (call for call in record.calls.values() if call.acceptances and "+streams" not in call.node):
        released = call.acceptances[0].released
        if released < min(call.ended, record.protected_until(call), record.switched_off):
            yield Breach(call, f"its server lost it at {released:.3f}", released, released)
    for closure in record.closures:
        for start, end in record.without_quorum(closure.backend):
            seen["deadlines that passed without a quorum"] += closure.deadline == end < closure.reopening
            seen["undrains that a gate could not hear"] += start < closure.reopened < closure.latest_deadline < end


def bytes_are_right(record, seen):
    for call in record.calls.values():
        due = [f"{each.server} {line}" for each in call.acceptances[:1] for _, line in call.sent]
        if [line for _, line in call.answers] != due[:len(call.answers)]:
            yield Breach(call, "its answers are not its messages, in order, from its server")
    for acceptance in record.unmatched:
        yield f"nobody dialled {acceptance}"


def may_open_afresh(record, call):
    """Whether it spoke after its backend's reboot and a SYN flood, and had received no byte from the earlier boot."""
    first = min(call.acceptances, key=lambda each: each.at)
    reboots = [fault.keys["back"] for fault in record.halts(first.backend)
               if fault.action != "pause" and fault.hits(first.backend) and first.at < fault.in_force]
    floods = [fault.began for fault in record.faults if fault.keys.get("kind") == "syn"]
    since = max(min(reboots, default=inf), min(floods, default=inf))
    if since > call.ended or since == inf or any(since > each.at > first.at for each in call.acceptances):
        return False
    journeys = journeys_of(record, call)
    return any(hop.at > since and hop.place == "balancer" for each in journeys for hop in each.hops) and not any(
        each.to_phone and each.segment.size and each.arrived and (each.at < since or each.hops[0].node == first.server)
        for each in journeys)


def one_server_accepts(record, seen):
    """Only an earlier boot's cookie may be accepted again, by the same backend, and no oftener than by its chance."""
    due, afresh = 0, []
    for call in (call for call in record.calls.values() if call.acceptances):
        if exposed := may_open_afresh(record, call):
            due += OLD_COOKIE_CHANCE[record.options["stamps"] == "on" and call.acceptances[0].terms.timestamps]
        if len(call.acceptances) > 1:
            breach = Breach(call, f"accepted by {[f'{each.server} at {each.at:.3f}' for each in call.acceptances]}")
            if exposed and len(call.acceptances) == len({each.server for each in call.acceptances}) == 2 and all(
                    each.backend == call.backend for each in call.acceptances):
                afresh.append(breach)
            else:
                yield breach
    seen["documented limit: old cookies accepted afresh"], seen["old cookies due by chance"] = len(afresh), due
    chance_of_fewer = sum(exp(count * log(due) - due - lgamma(count + 1)) for count in range(len(afresh)))
    if 1 - chance_of_fewer < UNLIKELY:
        yield from afresh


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


def waits_are_short(record, seen):
    outages = {name: record.outages(name) for name in NAMES}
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


def foreign_segments(record):
    """Segments at a host other than their call's. Calls from one address and port differ in their numbers."""
    for segment in record.foreign:
        calls = record.calls_of[segment.phone]
        if len(calls) > 1:
            calls = [call for call in calls
                     if any(follows(first, segment.sequence) for first in call.first_numbers.values())]
        if len(calls) == 1 and calls[0].backend not in (None, segment.server.split("@")[0]):
            yield segment, calls[0]


def no_other_kernel_gets_data(record, seen):
    for segment, call in foreign_segments(record):
        seen[f"segments at another {segment.depth}"] += 1
        if segment.depth == "kernel":
            yield Breach(call, str(segment), segment.at, segment.at)


def accepted_syn_sent(call):
    """A phone repeats its SYN on whole seconds, so this is the last that left before its backend answered one."""
    first = min((at for at, server in call.offers if server.split("@")[0] == call.backend), default=call.dialled)
    return call.dialled + int(first - call.dialled)


def draining_gets_nothing_new(record, seen):
    for call in record.calls.values():
        sent = accepted_syn_sent(call)
        seen["calls accepted from a repeated SYN"] += sent > call.dialled
        for closure in record.closures:
            if closure.shut < sent < closure.reopening:
                seen["calls during a drain"] += closure.latest_deadline < inf
                if call.backend == closure.backend and call.acceptances[0].at < closure.reopening:
                    yield Breach(call, f"it was shut at {closure.shut:.3f}", end=call.acceptances[0].at)


def drains_end(record, seen):
    """Only the time in which its gate could reach no quorum is not counted."""
    for closure in (closure for closure in record.closures if closure.latest_deadline < inf):
        due, spans = closure.latest_deadline, record.without_quorum(closure.backend)
        for each in record.acceptances.values():
            if (each.backend == closure.backend and each.at < closure.reopening and each.released > closure.deadline
                    and (left := min(record.held_until(each), closure.reopening, record.end)) > closure.deadline):
                seen["closed at a deadline"] += left < closure.reopening
                late = record.running_time(due, left) - sum(max(0, min(left, end) - max(due, at)) for at, end in spans)
                seen["latest close past a deadline, s"] = max(seen["latest close past a deadline, s"], late)
                if late > PAST_DEADLINE_S:
                    yield Breach(record.caller(each.phone, each.at), f"outlived the deadline at {due:.3f}", due)
    yield from (f"--wait for {backend} failed at {at:.3f}" for at, backend, emptied in record.waits if not emptied)


def drained_means_empty(record, seen):
    """An operator restarts the server when `--wait` returns. A stream's server may be too deaf to notice its end."""
    for at, backend, emptied in record.waits:
        reopening = min(each.reopening for each in record.closures if each.backend == backend and at < each.reopening)
        seen["drains waited for"] += emptied
        for call in record.calls.values() if emptied else ():
            for each in call.acceptances:
                if each.backend == backend and each.at < reopening and each.released > at:
                    left = each.at if call.parts else min(record.held_until(each), record.end)
                    if record.running_time(at, left) > NOTICE_S:
                        yield Breach(call, f"its server held it after --wait returned at {at:.3f}", at, left)


def crashes_leave_no_strays(record, seen):
    for call in record.calls.values():
        if call.acceptances and (crash := record.crash_of(call)):
            seen["calls that sent after their backend's crash"] += any(at > crash.in_force for at, _ in call.sent)
    for segment, call in foreign_segments(record):
        if (crash := record.crash_of(call)) and segment.at > crash.in_force:
            yield Breach(call, f"it crashed at {crash.in_force:.3f}: {segment}", crash.began, segment.at)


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


def standing(record, backend, at):
    """The states that the changes acknowledged by then allow (None is outside the set), and the weight."""
    index = NAMES.index(backend)
    states, weight = {"active" if index < BACKENDS else None}, WEIGHTS[index % len(WEIGHTS)]
    for change in record.changes:
        if change.backend == backend and change.acknowledged <= at:
            if change.op in ("add", "weight"):
                weight = int(change.extra[-1])
            removed = {None} if "--force" in change.extra else {None, "leaving"}
            states = {"add": {"active"}, "undrain": {"active"}, "drain": {"draining"}, "remove": removed,
                      "weight": states}[change.op]
    return states, weight


def changes_last(record, seen):
    for listing in record.listings:
        listed = {each["address"]: each for each in listing.backends}
        for backend in NAMES:
            if any(each.backend == backend and each.asked < listing.answered and listing.asked < each.acknowledged
                   for each in record.changes):
                continue
            states, weight = standing(record, backend, listing.asked)
            entry = listed.get(address_of(backend), {"state": None, "weight": weight})
            if entry["state"] not in states or entry["weight"] != weight:
                yield f"at {listing.asked:.3f} {backend} should be {states} with weight {weight}, but is {entry}"
    logged = {(entry["counter"], entry["op"], each["address"]) for entry in record.log for each in entry["changed"]}
    for change in record.changes:
        seen["changes"] += 1
        counter = change.answer["version"]["counter"]
        before = max((each.answer["version"]["counter"] for each in record.changes if each.acknowledged < change.asked),
                     default=0)
        if counter < before:
            yield f"the version went back at {change}"
        # A replayed answer gives the present version, which may be later than the commit's.
        commits = range(before + 1, counter + 1) if change.answer["replayed"] else [counter]
        entries = {(commit, change.op, address_of(change.backend)) for commit in commits}
        if change.answer["changed"] and len(entries & logged) != 1:
            yield f"the log does not have this once: {change}"


def disturbances(record, balancer):
    """The faults during which this balancer was not reachable. Lag, starvation and controllers' crashes are none."""
    return [fault for fault in record.faults if fault.hits(balancer) and fault.action not in ("lag", "starve")
            and not fault.keys.get("from_", "").startswith("backend")]


def changes_spread(record, seen):
    for balancer in BALANCER_NAMES:
        packets, faults = sorted(record.forwarded[address_of(balancer)]), disturbances(record, balancer)
        for change in record.changes:
            counter, since = change.answer["version"]["counter"], change.acknowledged
            seen["changes seen in force at a balancer"] += any(used >= counter for _, used in packets)
            for at in (at for at, used in packets if used < counter and at > change.acknowledged):
                if any(fault.overlaps(since, at) for fault in faults):
                    since = at  # The 3 s begin again when it is back and forwarding.
                late = record.running_time(since, at)
                seen["latest use of an old set, s"] = max(seen["latest use of an old set, s"], late)
                if late > PROPAGATION_S:
                    yield f"{balancer} lacked version {counter} of {change.acknowledged:.3f} at {at:.3f}"
                    break


def spares_the_gates(fault):
    """Whether this fault leaves its balancer polling the gates, from which it can fetch a set."""
    others = fault.keys.get("from_", "")
    return fault.target.startswith("balancer") and (
        fault.action == "lag" or "control" in others and "backend" not in others)


def changes_reach_the_cut_off(record, seen):
    """A balancer that the controllers cannot reach has 3 s from when any other first forwards by the change."""
    for change in record.changes:
        counter = change.answer["version"]["counter"]
        known = min((at for packets in record.forwarded.values() for at, used in packets if used >= counter),
                    default=inf)
        for fault in filter(spares_the_gates, record.faults):
            if fault.in_force < known < fault.ended:
                # Only the gate that a change concerns fetches it, so until that is back there is no source.
                since = first_clear(known, PROPAGATION_S, [
                    (each.began, each.ended) for each in record.cuts_with_controllers(change.backend)
                    if each.in_force < known and ALL_BALANCERS in each.keys["from_"]])
                seen["changes made while a balancer was cut off"] += 1
                last = max((at for at, used in record.forwarded[address_of(fault.target)]
                            if used < counter and at < fault.ended), default=0)
                late = record.running_time(since, last)
                seen["latest use of an old set when cut off, s"] = max(
                    seen["latest use of an old set when cut off, s"], late)
                if late > PROPAGATION_S:
                    yield f"version {counter} was in use at {known:.3f}, but not at {last:.3f} in {fault}"


def cut_off_balancers_forward(record, seen):
    for fault in record.faults:
        if fault.action == "partition" and spares_the_gates(fault):
            start, end = fault.in_force + 2, fault.began + fault.keys["for_s"]
            if record.running_time(start, end) > 1:
                seen["balancers cut off"] += 1
                if not any(start < at < end for at, _ in record.forwarded[address_of(fault.target)]):
                    yield f"nothing was forwarded during {fault}"


def steady_weights(record, at):
    """The weights of the active backends that have had no change or fault of their own in the last 3 s."""
    weights = {}
    for backend in NAMES:
        spells = [(each.asked, each.acknowledged) for each in record.changes if each.backend == backend]
        spells += [(fault.began, fault.ended) for fault in record.outages(backend) + record.starvations(backend)
                   + record.cuts_with_controllers(backend)]
        states, weight = standing(record, backend, at)
        if states == {"active"} and not any(start - 0.2 < at < end + PROPAGATION_S for start, end in spells):
            weights[backend] = weight
    return weights


def shares_are_fair(record, seen):
    due, got, weights_at = Counter(), Counter(), {}
    for call in record.calls.values():
        if call.acceptances and len(record.calls_of[call.phone]) == 1:
            moment = round(call.connected if call.connected < inf else call.dialled, 1)
            weights = weights_at.get(moment) or weights_at.setdefault(moment, steady_weights(record, moment))
            if call.backend in weights:
                got[call.backend, weights[call.backend]] += 1
                due.update({entry: entry[1] / sum(weights.values()) for entry in weights.items()})
    pools = {}
    for entry in sorted(due, key=due.get, reverse=True):
        pool = pools.setdefault(entry[1], [])
        pool.append(entry)
        if (expected := sum(due[each] for each in pool)) >= SHARE_SAMPLE:
            error = abs(sum(got[each] for each in pool) / expected - 1)
            seen["shares judged"] += 1
            seen["worst share error"] = max(seen["worst share error"], error)
            if error > SHARE_ERROR:
                yield f"(backend, weight) {pool} were due {expected:.0f}, and are off by {error:.1%}"
            pool.clear()


def keeps_from_polling(fault, balancer, backend):
    if fault.action != "partition":
        return fault.action in ("pause", "starve") and fault.hits(balancer)
    return any(fault.hits(one) and names(target, other) for target in fault.keys["from_"].split(",")
               for one, other in ((balancer, backend), (backend, balancer)))


def knew_better(record, seen, fault, balancer, at):
    """Whether this balancer, which sent a late SYN, had by then had the CPU and the path to poll for 2 s."""
    backend = fault.target.replace("gate", "backend")
    since = first_clear(fault.in_force, LEFT_OUT_S, [
        (each.began, each.ended) for each in record.faults if keeps_from_polling(each, balancer, backend)])
    knew = record.running_time(since, at) >= LEFT_OUT_S
    seen["documented limit: late SYNs of a starved or cut-off balancer"] += not knew
    return knew


def silent_gates_are_left_out(record, seen):
    balancers = {address_of(name): name for name in BALANCER_NAMES}
    for fault in record.faults:
        if fault.action != "kill" or not fault.target.startswith("gate:") or fault.keys["back"] < fault.in_force + 2.5:
            continue
        seen["gates that had to be left out"] += 1
        for at, host, address in record.steered:
            if host == fault.target.replace("gate", "backend") and fault.in_force < at < fault.keys["back"]:
                late = record.running_time(fault.in_force, at)
                seen["latest SYN to a dead gate, s"] = max(seen["latest SYN to a dead gate, s"], late)
                if late > LEFT_OUT_S and knew_better(record, seen, fault, balancers[address], at):
                    yield f"{balancers[address]} sent it a SYN at {at:.3f}, during {fault}"


def steerer(record, call, at):
    """The balancer that the router gave the SYN which reached a host then."""
    syns = [each for each in journeys_of(record, call) if each.segment.flags == SYN and each.arrived]
    hops = min(syns, key=lambda each: abs(each.last.at - at)).hops if syns else ()
    return next((hop.node for hop in hops if hop.place == "balancer"), "nobody")


def ailing_backends_are_left_out(record, seen):
    """It may answer no SYN. Where its data port is blocked, no balancer may send it one."""
    for fault in (fault for fault in record.faults if fault.action in AILMENTS):
        seen[f"ailments: {fault.action}"] += 1
        for call in (call for call in record.calls.values() if not call.manner.endswith("port")):
            for at, server in call.offers:
                if server.split("@")[0] == fault.target and fault.in_force < at < fault.keys["back"]:
                    late, name = record.running_time(fault.in_force, at), f"latest SYN-ACK in a {fault.action}, s"
                    seen[name] = max(seen[name], late)
                    if late > LEFT_OUT_S and knew_better(record, seen, fault, steerer(record, call, at), at):
                        yield Breach(call, f"offered {late:.2f} s into {fault}", at, at)
        for (at, before), (_, after) in pairwise(fault.keys.get("late_syns", ())):
            for name in BALANCER_NAMES if record.running_time(fault.in_force, at) >= LEFT_OUT_S else ():
                count = after[address_of(name)] - before.get(address_of(name), 0)
                if any([knew_better(record, seen, fault, name, at) for _ in range(count)]):
                    yield f"{name} sent {count} late SYNs after {at:.3f} in {fault}"


def settings_take_effect(record, seen):
    """Other faults may delay some calls to a port that has been added, but not most. Those that connect are covered."""
    batches = defaultdict(list)
    for call in (call for call in record.calls.values() if call.manner.endswith("port")):
        seen[f"calls to the second port when {call.manner.split()[0]}"] += 1
        if call.manner == "open port":
            batches[max(each.asked for each in record.settings if each.asked < call.dialled)].append(call)
        elif call.connected < inf:
            yield Breach(call, "it connected to a port that had been removed")
    for asked, calls in batches.items():
        if 2 * (count := sum(call.connected < inf for call in calls)) < len(calls):
            yield f"only {count} of {len(calls)} connected to the port that was added at {asked:.3f}"
    for listing in record.listings:
        for flag, first in (("--drain-deadline-s", DRAIN_DEADLINE_S), ("--mtu", 1500)):
            value = listing.settings[flag[2:].replace("-", "_")]
            if value not in record.setting(flag, first, listing.asked, listing.answered):
                yield f"at {listing.asked:.3f} {flag} was {value}, which is not as acknowledged"


def phones_connect(record, seen):
    """Stricter than the lab: a backend's fault excuses nothing, since the SYN is sent again. Loss does."""
    failed = [call for call in record.calls.values() if call.how != "gave up"
              and record.running_time(call.dialled, call.connected) > LONGEST_WAIT_S
              and not record.lost(call, call.dialled, min(call.connected, call.dialled + LONGEST_WAIT_S))]
    seen["calls"], seen["calls not connected in 10 s"] = len(record.calls), len(failed)
    if len(failed) > (1 - CONNECT_SUCCESS) * len(record.calls):
        yield from (Breach(call, f"{call.how}, connected at {call.connected:.3f}") for call in failed)
