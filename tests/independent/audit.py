"""What the operator is told once the faults are over, and the checks of it against what the servers hold."""

import random
import re
import time

from .diary import now
from .fleet import BACKEND_NAMES, BACKENDS, BALANCER_NAMES, BALANCERS, SECOND_PORT, address_of

RECOVERY_S = 10
FRESH_S = 3  # A count is only as old as the last poll.
EXPLAINED = 8
ALL_ADDRESSES = [address_of(f"backend:{index}") for index in range(BACKENDS)]
HARMLESS = [["backend", "drain", ALL_ADDRESSES[0], "--dry-run"], ["backend", "weight", ALL_ADDRESSES[0], "1001"],
            ["backend", "remove", *ALL_ADDRESSES], ["backend", "drain", ALL_ADDRESSES[0], "10.99.0.1"]]


def ailments(status):
    balancers = [each for each in status["balancers"] if each["up"] and each["ready"]]
    return [*(["the tables differ"] if not status["tables_agree"] else []),
            *([f"{len(balancers)} balancers are ready"] if len(balancers) != BALANCERS else []),
            *(f"{each['address']} is {each['health']}" for each in status["backends"] if each["health"] != "up")]


def sockets(fleet, backend):
    """How many of the server's sockets are established, and how many there are in any state."""
    lines = fleet.shell(backend, f"ss -Htn state connected sport = $HOVER_PORT or sport = {SECOND_PORT}").splitlines()
    return sum(line.startswith("ESTAB") for line in lines), len(lines)


def miscounts(fleet, backends):
    """Of these backends, the ones whose connections the operator is told wrongly, and by how many."""
    held = {name: sockets(fleet, name) for name in backends}
    told = {entry["address"]: entry["connections"] for entry in fleet.settle()["backends"]}
    errors = {name: told[address_of(name)] - min(max(told[address_of(name)], established), most)
              for name, (established, most) in held.items()}
    return {name: error for name, error in errors.items() if error}


def watch_counts(fleet):
    """Yields the time, the backend and the error, until each backend's count has been right once."""
    wrong, deadline = fleet.nodes.intersection(BACKEND_NAMES[:BACKENDS]), now() + RECOVERY_S
    while now() < deadline and (wrong := miscounts(fleet, wrong)):
        yield from ((now(), *each) for each in wrong.items())
        time.sleep(1)


def count(fleet):
    fleet.diary.write("counted", list(watch_counts(fleet)))


def own_drops(fleet):
    """What each balancer and gate says that it has dropped since its last start, by reason. Only for the reader."""
    nodes = BALANCER_NAMES[:BALANCERS] + BACKEND_NAMES[:BACKENDS]
    pages = {node: fleet.shell(node, "curl -sm2 $HOVER_ADDRESS:6083/metrics || true")
             for node in nodes if node in fleet.nodes}
    return {node: dict(re.findall(r'_drops_total{reason="(\w+)"} ([1-9]\S*)', page)) for node, page in pages.items()}


def take(fleet, record):
    deadline = now() + RECOVERY_S
    while ailments(status := fleet.settle()) and now() < deadline:
        pass
    calls = [call for call in record.calls.values() if call.how == "open" and call.manner in ("busy", "silent")
             and call.acceptances and record.protected_until(call) > record.end]
    explained = []
    for call in random.Random(0).sample(calls, min(len(calls), EXPLAINED)):
        address, port = call.phone.split()
        answer = fleet.hover("explain", f"[{address}]:{port}" if ":" in address else f"{address}:{port}")
        explained.append([call.phone, address_of(call.backend), answer and answer["flows"][0]["holders"]])
    for words in HARMLESS:
        fleet.hover(*words)
    return {"status": status, "explained": explained, "later": fleet.settle(), "drops": own_drops(fleet)}


def fleet_recovers(record, _):
    yield from ailments(record.audit["status"]) if record.audit else ()


def operator_is_told_the_truth(record, seen):
    if not (audit := record.audit):
        return
    for phone, holder, named in audit["explained"]:
        seen["connections explained"] += 1
        if holder not in [each["address"] for each in named or ()]:
            yield f"[{phone}] is on {holder}, but `explain` says {named}"
    for miscounts in record.miscounts:
        for at, backend, error in miscounts:
            late = record.running_time(miscounts[0][0], at)
            seen["longest that a count was wrong, s"] = max(seen["longest that a count was wrong, s"], late)
            if late > FRESH_S:
                yield f"{backend}'s count of connections was off by {error} at {at:.3f}"
    if audit["later"]["version"] != audit["status"]["version"]:
        yield "a dry run or a bad request changed the set"
