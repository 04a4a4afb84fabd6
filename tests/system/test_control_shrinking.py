"""Three controllers shrink to one, while an operator goes on making changes through the two that leave."""

import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from conftest import eventually
from operator_kit import Plane


def keep_only_the_first(plane, tmp_path):
    config = tmp_path / "nodes/fleet.toml"
    config.write_text(re.sub(r"(?m)^controllers = .*", f"controllers = {plane.addresses[:1]}", config.read_text()))


def add_until_refused(plane, acknowledged):
    for number, backend in enumerate(f"{plane.network}.{host}" for host in range(100, 250)):
        if plane.ask(1 + number % 2, "/v1/changes", {"op": "add", "backends": [backend]})[0] != 200:
            return
        acknowledged.append(backend)


def test_the_leavers_hand_over_all_that_they_acknowledged_and_take_no_more(tmp_path):
    with Plane(tmp_path) as plane, ThreadPoolExecutor() as pool:
        plane.start(0, 1, 2, bootstrap=True)
        plane.wait_for_voters()
        plane.stop(0)
        acknowledged = [f"{plane.network}.99"]
        plane.change("add", acknowledged, nodes=[1, 2])
        keep_only_the_first(plane, tmp_path)
        adding = pool.submit(add_until_refused, plane, acknowledged)
        eventually(lambda: len(acknowledged) > 1)
        plane.start(0)
        plane.change("add", [f"{plane.network}.98"], nodes=[0])
        adding.result()
        assert plane.ask(1, "/v1/changes", {"op": "add", "backends": [f"{plane.network}.97"]})[0] != 200
        assert set(acknowledged) <= set(plane.members([0]))


def test_leavers_that_are_frozen_are_waited_for_until_the_operator_gives_them_up(tmp_path):
    with Plane(tmp_path) as plane:
        plane.start(0, 1, 2, bootstrap=True)
        plane.wait_for_voters()
        plane.change("add", [f"{plane.network}.99"], nodes=[0])
        plane.stop(0)
        keep_only_the_first(plane, tmp_path)
        plane.signal(signal.SIGSTOP, 1, 2)
        plane.start(0)
        time.sleep(8)  # Its first questions have timed out.
        assert plane.ask(0, "/v1/changes", {"op": "add", "backends": [f"{plane.network}.97"]})[0] == 503
        assert "--bootstrap" in plane.ask(0, "/v1/status")[1]["error"]
        plane.stop(0)
        plane.start(0, bootstrap=True)
        plane.change("add", [f"{plane.network}.98"], nodes=[0])
        assert f"{plane.network}.99" in plane.members([0])
