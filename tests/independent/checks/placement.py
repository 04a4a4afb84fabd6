"""Promise 5: new phones connect, to backends that serve and by their weights."""

from collections import Counter
from itertools import pairwise
from math import inf

from ..breach import Breach
from ..causes import journeys_of
from ..fleet import BALANCER_NAMES, BACKEND_NAMES, address_of
from ..limits import LEFT_OUT_S, LONGEST_WAIT_S, PROPAGATION_S
from ..record import AILMENTS, first_clear, names
from ..tap import SYN
from .changes import standing

SHARE_ERROR = 0.10
SHARE_SAMPLE = 2500
CONNECT_SUCCESS = 0.999


def phones_connect(record, seen):
    """Stricter than the lab: a backend's fault excuses nothing, since the SYN is sent again. Loss does."""
    failed = [call for call in record.calls.values() if call.how != "gave up"
              and record.running_time(call.dialled, call.connected) > LONGEST_WAIT_S
              and not record.lost(call, call.dialled, min(call.connected, call.dialled + LONGEST_WAIT_S))]
    seen["calls"], seen["calls not connected in 10 s"] = len(record.calls), len(failed)
    if len(failed) > (1 - CONNECT_SUCCESS) * len(record.calls):
        yield from (Breach(call, f"{call.how}, connected at {call.connected:.3f}") for call in failed)


def steady_weights(record, at):
    """The weights of the active backends that have had no change or fault of their own in the last 3 s."""
    weights = {}
    for backend in BACKEND_NAMES:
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
    """The balancer that placed the SYN which reached a host then."""
    syns = [each for each in journeys_of(record, call) if each.segment.flags == SYN and each.arrived]
    hops = min(syns, key=lambda each: abs(each.last.at - at)).hops if syns else ()
    if any(hop.place == "bounce" for hop in hops):  # Copies of a SYN look alike, but a bounce returns to its sender.
        return hops[-1].note.split()[1]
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
