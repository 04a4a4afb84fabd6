"""Clients change the set all through the recoveries of docs/operations.md, and the controllers crash in the middle of
those. Nothing that a surviving disk, the balancer or a backup held is lost, nor anything acknowledged afterwards.
RECOVERY_SEED and RECOVERY_ROUNDS give other and longer runs."""

import os
import random
import re
import signal
import time
import urllib.request
import uuid

from conftest import eventually
from control_plane import ControlPlane, wait_for_more, writing

SEED = int(os.environ.get("RECOVERY_SEED", 1))
ROUNDS = int(os.environ.get("RECOVERY_ROUNDS", 5))


def start_unsteadily(plane, draw, nodes, bootstrap=False):
    for node in draw.sample(nodes, len(nodes)):
        plane.start(node, bootstrap=bootstrap)
        time.sleep(draw.choice([0, 0, 0.3]))
    for _ in range(draw.randint(0, 2)):
        time.sleep(draw.random() * 1.5)
        victims = draw.sample(nodes, draw.randint(1, len(nodes)))
        plane.kill(*victims)
        for node in victims:
            plane.change_disk(node, "kept" if bootstrap else draw.choice(["kept", "rebooted"]))
        plane.start(*victims, bootstrap=bootstrap)


def lose_disks(plane, draw, disks):
    plane.kill(0, 1, 2)
    for node, disk in zip(draw.sample(range(3), 3), disks):
        plane.change_disk(node, disk)
    start_unsteadily(plane, draw, [0, 1, 2])


def power_cut_and_one_lost_disk(plane, draw):
    lose_disks(plane, draw, ["rebooted", "rebooted", draw.choice(["empty", "old", "cut short"])])


def two_lost_disks(plane, draw):
    lose_disks(plane, draw, [draw.choice(["kept", "rebooted"]), *draw.choices(["empty", "old", "cut short"], k=2)])


def three_lost_disks_and_a_restore(plane, draw):
    backup = plane.read("/v1/backup")
    time.sleep(0.5)
    lose_disks(plane, draw, draw.choices(["empty", "old"], k=3))
    plane.insist("/v1/restore", {**backup, "request_id": uuid.uuid4().hex})


def going_on_without_one_that_then_returns(plane, draw):
    absent, *others = draw.sample(range(3), 3)
    plane.signal(signal.SIGSTOP, absent)
    backup = plane.read("/v1/backup", others)
    plane.kill(*others)
    for node in others:
        plane.change_disk(node, "empty")
    start_unsteadily(plane, draw, others, bootstrap=True)
    plane.insist("/v1/restore", {**backup, "request_id": uuid.uuid4().hex}, others)
    plane.signal(signal.SIGCONT, absent)


def power_cut(plane, draw):
    lose_disks(plane, draw, ["rebooted"] * 3)


RECOVERIES = [power_cut, power_cut_and_one_lost_disk, two_lost_disks, three_lost_disks_and_a_restore,
              going_on_without_one_that_then_returns]


class Plane(ControlPlane):
    """With more than one disk lost, a change lasts only if the balancer has it, and the last may not have got there."""

    def __init__(self, folder):
        super().__init__(folder)
        self.versions, self.excused, self.lost = {}, set(), set()

    def change(self, op, backends, **arguments):
        answer = super().change(op, backends, **arguments)
        self.versions[backends[0]] = answer["version"]["epoch"], answer["version"]["counter"]
        return answer

    def note_what_the_balancer_lacks(self):
        time.sleep(0.3)
        with urllib.request.urlopen(f"http://{self.balancers[0]}:6083/metrics", timeout=20) as response:
            text = response.read().decode()
        held = tuple(int(float(re.search(rf"^hover_balancer_set_{name} (.*)", text, re.M)[1]))
                     for name in ("epoch", "version"))
        self.excused |= {address for address, version in self.versions.copy().items() if version > held}

    def change_disk(self, node, disk):
        if disk in ("empty", "old", "cut short"):
            self.lost.add(node)
            if len(self.lost) > 1:
                self.note_what_the_balancer_lacks()
        super().change_disk(node, disk)


def test_nothing_is_lost_in_any_recovery(tmp_path):
    draw = random.Random(SEED)
    with Plane(tmp_path) as plane:
        plane.start_balancers()
        plane.bootstrap()
        plane.kill(0, 1, 2)
        for node in range(3):
            plane.save_disk(node)
        plane.start(0, 1, 2)
        with writing(plane, pause_s=0.1) as acknowledged:
            for recovery in (draw.sample(RECOVERIES, len(RECOVERIES)) * ROUNDS)[:ROUNDS]:
                wait_for_more(acknowledged)
                plane.wait_for_voters()
                eventually(lambda: all(plane.read("/v1/status", [node])["balancers"][0]["up"] for node in range(3)))
                plane.lost.clear()
                began = time.monotonic()
                recovery(plane, draw)
                wait_for_more(acknowledged)
                print(f"{recovery.__name__}: {time.monotonic() - began:.1f} s")
                plane.wait_for_voters()
                for node in range(3):
                    assert not set(acknowledged.copy()) - plane.excused - set(plane.members([node])), recovery.__name__
        print(f"{len(acknowledged)} acknowledged, {len(plane.excused)} excused")
        assert len(plane.excused) < len(acknowledged) / 4
