"""Caps, slow start and balancing by connections or load, on a fleet that carries real connections."""

import collections
import json
import subprocess
import time

from conftest import BIN, eventually

SERVER = """
import os, socket
listener, held = socket.create_server(("::", int(os.environ["HOVER_PORT"])), family=socket.AF_INET6,
                                      dualstack_ipv6=True, backlog=1024), []
while True:
    held.append(listener.accept()[0])
    try:
        held[-1].send(os.environ["HOVER_ADDRESS"].encode())
    except OSError:
        pass
"""
# For each line, dials that many phones at once, keeps them, and prints who greeted each. One that is reset dials again.
PHONES = """
import concurrent.futures, json, os, socket, sys
held = []
def dial(patience_s):
    for _ in range(20):
        try:
            phone = socket.create_connection((os.environ["HOVER_VIP4"], int(os.environ["HOVER_PORT"])), patience_s)
            held.append(phone)
            return phone.recv(99).decode()
        except ConnectionError:
            continue
        except TimeoutError:
            return None
for line in sys.stdin:
    count, patience_s = map(int, line.split())
    print(json.dumps(list(concurrent.futures.ThreadPoolExecutor(32).map(dial, [patience_s] * count))), flush=True)
"""


def start(lab, tmp_path, **flags):
    (tmp_path / "server.py").write_text(SERVER)
    fleet = lab(serve=f"/usr/bin/python3 {tmp_path}/server.py", **flags)
    phones = fleet.popen("phone", "/usr/bin/python3", "-c", PHONES, stdin=subprocess.PIPE)

    def dial(count, patience_s=20):
        print(count, patience_s, file=phones.stdin, flush=True)
        return collections.Counter(json.loads(phones.stdout.readline()))

    return fleet, dial


def test_no_backend_goes_over_its_cap_and_status_says_when_all_are_full(lab, tmp_path):
    fleet, dial = start(lab, tmp_path, backends=2)
    first, second = fleet.address("backend:0"), fleet.address("backend:1")
    held = dial(60)
    for address in first, second:
        fleet.hover("backend", "add", address, "--max-connections", held[address])
    eventually(lambda: fleet.hover("status")["full"])
    assert dial(8, patience_s=1) == {None: 8}

    fleet.hover("backend", "add", first, "--max-connections", held[first] + 10)
    fleet.hover("backend", "add", second, "--max-connections", 0)
    eventually(lambda: not any(backend["full"] for backend in fleet.hover("status")["backends"]))
    assert dial(200) == {first: 10, second: 190}


def test_an_empty_backend_is_filled_first_and_all_balancers_build_one_table(lab, tmp_path):
    fleet, dial = start(lab, tmp_path, backends=3, spare_backends=1)
    dial(600)
    new = fleet.address("backend:3")
    fleet.hover("backend", "add", new, "--zone", "west", "--wait")

    def tables():
        return {balancer["table"] for balancer in fleet.hover("status")["balancers"]}

    plain = tables()
    fleet.hover("settings", "--balance", "connections")
    eventually(lambda: len(now := tables()) == 1 and not now & plain)
    assert dial(100)[new] >= 85
    assert fleet.hover("backend", "drain", "--zone", "west", "--dry-run")["count"] == 1

    fleet.hover("settings", "--balance", "weight")
    eventually(lambda: tables() == plain)


def test_a_new_backend_starts_slowly_and_then_gets_its_share(lab, tmp_path):
    fleet, dial = start(lab, tmp_path, backends=1, spare_backends=1)
    new = fleet.address("backend:1")
    fleet.hover("settings", "--slow-start-s", 5)
    fleet.hover("backend", "add", new, "--wait")
    assert dial(200)[new] < 40  # A seventeenth is 12.
    eventually(lambda: dial(10)[new] >= 7, patience_s=30)


def test_a_server_that_reports_more_load_gets_fewer_connections(lab, tmp_path):
    fleet, dial = start(lab, tmp_path, backends=3)
    for number, load in enumerate([0.8, 0.4, 0.4]):
        (tmp_path / f"load-{number}").write_text(f"load={load}\n")
        fleet.popen(f"backend:{number}", "/usr/bin/python3", "-m", "http.server", "-b", "127.0.0.1", "-d", tmp_path,
                    "8080", stderr=subprocess.DEVNULL)
        fleet.do("kill", f"gate:{number}")
        fleet.popen(f"backend:{number}", BIN / "hover", "gate", "--config", fleet.dir / "fleet/fleet.toml",
                    "--address", fleet.address(f"backend:{number}"), "--state-dir", tmp_path / f"gate-{number}",
                    "--ready-check", f"http://127.0.0.1:8080/load-{number}")
    eventually(lambda: [(one["health"], one["load"]) for one in fleet.hover("status")["backends"]]
               == [("up", 0.8), ("up", 0.4), ("up", 0.4)])
    time.sleep(2)  # The balancers poll for themselves, and a burst before they have would all go to one or two.
    held, busy = dial(900), fleet.address("backend:0")
    fleet.hover("settings", "--balance", "load")
    assert fleet.hover("status")["loads_missing"] == 0

    def share_of_busy():
        held.update(dial(2))
        return 3 * held[busy] / held.total()

    eventually(lambda: share_of_busy() < 0.85, patience_s=40)  # It tends to 0.6.


def test_phones_find_the_one_backend_that_has_room_at_once(lab, tmp_path):
    fleet, dial = start(lab, tmp_path, backends=6)
    *capped, roomy = (fleet.address(f"backend:{number}") for number in range(6))
    fleet.hover("backend", "add", *capped, "--max-connections", 1)
    eventually(lambda: dial(10) and sum(backend["full"] for backend in fleet.hover("status")["backends"]) == 5)
    assert dial(300, patience_s=3) == {roomy: 300}
