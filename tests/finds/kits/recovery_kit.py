"""Clients change backends and settings while the store is lost again and again, and comes back from a disk, a balancer
or nothing, any of which may lag. A backup is taken just before each loss. Once it is restored, among older ones and
with the clients at work, everything must be as it was last asked to be.

A second loss may come before the first has been made good, lost disks may come back as old ones, and one controller's
clock may be years ahead and another's years behind."""

import os
import random
import threading
import time
import uuid
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path
from unittest import mock

from conftest import eventually
from control_kit import balancers_hold_the_newest
from operator_kit import Plane

# Each belongs to one client, and has a place in a request and in the answer to a read.
SETTINGS = [("mtu", range(1400, 1500)), ("drain_deadline_s", range(600, 700)), ("stamps", [True, False])]
YEARS_BEHIND = -7
# Two controllers whose clocks differ rightly wait for the third, but its return waits for the clients.
CLOCK_REFUSALS = 5
ERRORS = [0, 5 / 525_600, 3 / 8760, 7]  # In years: none, five minutes, three hours and seven years.


class SkewedPlane(Plane):
    """Only the controllers' processes see the wrong dates."""

    years = (0, 0, 0)
    slip = 0  # By so much all clocks go back at each loss. No second loss then comes before the restore.

    def start(self, *nodes, bootstrap=False):
        library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
        for node in nodes:
            clock = {"LD_PRELOAD": str(library), "FAKETIME": f"{self.years[node]:+.12f}y", "DONT_FAKE_MONOTONIC": "1"}
            with mock.patch.dict(os.environ, clock):
                super().start(node, bootstrap=bootstrap)


class Writer:
    """It alone names its backends, its port and its setting, and asks for one thing at a time."""

    def __init__(self, plane, seed, index):
        self.plane, self.index, self.draw = plane, index, random.Random(seed * 100 + index)
        self.turn, self.allowed, self.acknowledged = threading.Lock(), {}, 0

    def next_request(self):
        """Returns the body, what it names and the value that this should then have."""
        kind, wanted = self.draw.choice(["backend", "backend", "backend", "port", "setting"]), self.draw.random() < 0.6
        if kind == "port":
            port = 1000 + self.index
            return {"op": "settings", "add_ports" if wanted else "remove_ports": [port]}, port, wanted or None
        if kind == "setting":
            name, values = SETTINGS[self.index]
            value = self.draw.choice(values)
            body = {"op": "stamps", "enabled": value} if name == "stamps" else {"op": "settings", name: value}
            return body, name, value
        address, weight = f"127.0.{210 + self.index}.{self.draw.randint(1, 20)}", self.draw.randint(1, 50)
        if wanted:
            return {"op": "add", "backends": [address], "weight": weight}, address, weight
        return {"op": "remove", "backends": [address], "force": True}, address, None

    def ask(self, done):
        body, name, value = self.next_request()
        body["request_id"], unsure, refusals = uuid.uuid4().hex, False, 0
        for _ in range(2000):
            status, answer = self.plane.ask(self.draw.randrange(3), "/v1/changes", body)
            one_is_down = any(node not in self.plane.processes for node in range(3))
            refusals += status == 503 and one_is_down and "clocks" in answer["error"]
            if status not in (0, 503) or refusals == CLOCK_REFUSALS or done.wait(0.05):
                break
            unsure = True
        assert status in (200, 202, 404) or refusals == CLOCK_REFUSALS or done.is_set(), (status, body)
        if status in (200, 202):  # Both are committed.
            self.allowed[name] = {value}
            self.acknowledged += 1
        elif unsure or status != 404:
            self.allowed.setdefault(name, {None}).add(value)

    def write(self, done):
        while not done.wait(self.draw.choice([0.02, 0.1, 0.4])):
            with self.turn:
                self.ask(done)


class WideWriter(Writer):
    """It has a service, a pool and some prefixes too."""

    def next_request(self):
        kind, wanted = self.draw.choice(["service", "pool", "block", "other"]), self.draw.random() < 0.6
        if kind == "service":
            name, ports = f"service-{self.index}", sorted(self.draw.sample(range(2000, 2004), 2))
            if not wanted:
                return {"op": "remove_service", "service": name}, name, None
            return {"op": "add_service", "service": name, "ipv4": f"192.0.2.{100 + self.index}", "ports": ports,
                    "force": True}, name, tuple(ports)
        if kind == "pool":
            name, cap = f"pool-{self.index}", self.draw.choice([None, 100, 200])
            addresses = sorted(f"127.0.{220 + self.index}.{host}" for host in self.draw.sample(range(1, 10), 3))
            entries = [{"address": one, "state": "active", **({"max_connections": cap} if cap else {})}
                       for one in addresses]
            return ({"op": "apply", "pool": name, "backends": entries, "force": True}, name,
                    tuple((one, cap) for one in addresses))
        if kind == "block":
            prefix = f"198.51.{100 + self.index}.{self.draw.randint(1, 5)}/32"
            body = {"op": "block", "for_s": 3600} if wanted else {"op": "unblock"}
            return {**body, "prefixes": [prefix]}, prefix, wanted or None
        return super().next_request()


@contextmanager
def held(writers):
    with ExitStack() as stack:
        for writer in writers:
            stack.enter_context(writer.turn)
        yield


def undone(plane, writers):
    for node in range(3):
        listing = plane.read("/v1/backends", [node])
        found = {one["address"]: one["weight"] for one in listing["backends"] if one["state"] == "active"}
        found |= {"stamps": listing["stamps"], **listing["settings"]}
        found |= dict.fromkeys(listing["settings"]["ports"], True)
        for one in sorted(listing["backends"], key=lambda entry: entry["address"]):
            if one["state"] == "active":
                found[one["pool"]] = (*found.get(one["pool"], ()), (one["address"], one["max_connections"]))
        for service in plane.read("/v1/services", [node])["services"]:
            found[service["name"]] = tuple(sorted(one["port"] for one in service["listeners"] if one["open"])) or None
        found |= {one["prefix"]: True for one in plane.read("/v1/blocks", [node])["prefixes"]}
        for writer in writers:
            for name, allowed in writer.allowed.items():
                if found.get(name) not in allowed:
                    yield f"{name} is {found.get(name)} at controller {node}, not {allowed}"


def lose_and_recover(plane, draw, writers, backups):
    """One round. Returns what it did."""
    balancer, last_disk = draw.choice(["up", "lagging", "silent"]), draw.choice(["current", "lagging", "lost", "apart"])
    survivor, *others = draw.sample(range(3), 3)
    if balancer != "up":
        plane.stop("balancer0")
    time.sleep(draw.random() * 2)
    if last_disk in ("lagging", "apart"):
        plane.kill(survivor)
    time.sleep(draw.random() * 2)
    with held(writers):
        backups.append(plane.read("/v1/backup", others))
        plane.lose_disks(*others)
        if last_disk == "lost":
            plane.lose_disks(survivor)
        plane.years = [error - plane.slip for error in plane.years]
    if balancer == "lagging":
        plane.start_balancers()
    afresh = last_disk == "apart" or (last_disk == "lost" and balancer == "silent")
    for node in others if not afresh else ():
        if draw.random() < 0.3:
            plane.disk(node).mkdir()
            plane.change_disk(node, "old")
    plane.start(*others, *([survivor] if last_disk in ("lagging", "lost") else []), bootstrap=afresh)
    plane.read("/v1/log", others)

    def restore(backup):
        return lambda: plane.insist("/v1/restore", {**backup, "request_id": uuid.uuid4().hex})

    steps = [restore(backups[-1])]
    again = draw.choice([0, 0, 2, 3]) if last_disk != "apart" and not plane.slip else 0
    if again:
        time.sleep(draw.random() * 2)
        victims = draw.sample(range(3), again)
        with held(writers):
            backups.append(plane.read("/v1/backup"))
            plane.lose_disks(*victims)
        plane.start(*victims, bootstrap=balancer == "silent")
        plane.read("/v1/log", victims)
        steps.append(restore(backups[-1]))
    steps += map(restore, draw.choices(backups, k=draw.randint(0, 2)))
    steps += [plane.start_balancers] if balancer == "silent" else []
    steps += [lambda: plane.start(survivor)] if last_disk == "apart" else []
    for step in draw.sample(steps, len(steps)):
        time.sleep(draw.random() * 2)
        step()
    plane.wait_for_voters()
    return f"balancer {balancer}, last disk {last_disk}, then {again} more"


def record_recoveries(folder, seed, seconds, wide=False, slipping=False):
    """Returns a line for each change that was undone. A `wide` record has more kinds of request and of wrong clock."""
    draw, done, backups, rounds, wrong = random.Random(seed), threading.Event(), [], Counter(), []
    with SkewedPlane(folder) as plane, ThreadPoolExecutor() as pool:
        plane.start_balancers()
        plane.years = draw.sample([0, draw.choice([0, 7, 7]), draw.choice([0, YEARS_BEHIND, YEARS_BEHIND])], 3)
        if wide:
            plane.years = [draw.choice([-1, 1]) * error for error in draw.choices(ERRORS, k=3)]
        if slipping:
            plane.years, plane.slip = (0, 0, 0), ERRORS[1]
        plane.bootstrap()
        plane.kill(0, 1, 2)
        for node in range(3):
            plane.save_disk(node)
        plane.start(0, 1, 2)
        writers = [(WideWriter if wide else Writer)(plane, seed, index) for index in range(len(SETTINGS))]
        jobs = [pool.submit(writer.write, done) for writer in writers]
        try:
            until = time.monotonic() + seconds
            while time.monotonic() < until and not wrong:
                story = lose_and_recover(plane, draw, writers, backups)
                rounds[story] += 1
                with held(writers):
                    eventually(lambda: balancers_hold_the_newest(plane), 60)
                    wrong = [f"{line}, after {story}" for line in undone(plane, writers)]
        finally:
            done.set()
        for job in jobs:
            job.result()
        if wrong:
            print(*(entry for entry in plane.read("/v1/log?limit=10000")["log"] if entry["op"] == "restore"), sep="\n")
    print("RECORD", sum(writer.acknowledged for writer in writers), "acknowledged;", len(backups), "losses; clocks",
          plane.years, rounds)
    return wrong
