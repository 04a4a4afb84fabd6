"""What the operator is told once the faults are over, and the checks of it against what the servers hold."""

import random
import subprocess
import time

from .diary import now
from .fleet import BACKENDS, BALANCERS, address_of

RECOVERY_S = 10
NOTICE_S = 60  # docs/deploy.md gives a gate this long to notice a close that it did not see.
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
    words = fleet.command("exec", backend, "--", "sh", "-c", "ss -Htn state connected sport = $HOVER_PORT")
    lines = subprocess.run(words, capture_output=True, text=True, check=True).stdout.splitlines()
    return sum(line.startswith("ESTAB") for line in lines), len(lines)


def count(fleet):
    names = [f"backend:{index}" for index in range(BACKENDS)]
    return {"held": {address_of(name): sockets(fleet, name) for name in names}, "later": fleet.settle()}


def miscounts(census):
    for entry in census["later"]["backends"]:
        established, most = census["held"].get(entry["address"], (0, 0))
        if not established <= entry["connections"] <= most:
            yield f"{entry} has {established} established sockets, and {most} in all"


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
    deadline = now() + NOTICE_S
    while any(miscounts(census := count(fleet))) and now() < deadline:
        time.sleep(2)
    fleet.diary.write("audit", {"status": status, "explained": explained, **census})


def fleet_recovers(record, _):
    yield from ailments(record.audit["status"]) if record.audit else ()


def operator_is_told_the_truth(record, seen):
    if not (audit := record.audit):
        return
    for phone, holder, named in audit["explained"]:
        seen["connections explained"] += 1
        if holder not in [each["address"] for each in named or ()]:
            yield f"[{phone}] is on {holder}, but `explain` says {named}"
    yield from miscounts(audit)
    if audit["later"]["version"] != audit["status"]["version"]:
        yield "a dry run or a bad request changed the set"
