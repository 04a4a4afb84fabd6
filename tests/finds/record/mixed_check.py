#!/usr/bin/python3
"""wire_check.py, with what 0.6.0 added mixed into its faults and changes.

    mixed_check.py HOVER_LAB SEED SECONDS [--upgrade-from OLD_HOVER] [flags of wire_check.py]

Links lose packets, and whole zones reboot. The operator spreads drains, removes backends by force, rebalances, and
changes caps and the way of balancing. With --upgrade-from, the fleet begins on that program and is upgraded node by
node in the first half of the run, under the usual drains. The faults then take the second half.
"""

import os
import random
import shutil
import subprocess
import tempfile
import threading
import time
from pathlib import Path

import record_check as base
import wire_check as wire
from record_check import BACKENDS, BALANCERS, NEVER, NODES, now

ZONES, REBALANCE_RATE, REBALANCE_STOPS_S, SPREADS_S = 3, 5, 5, 3
plain_faults, plain_drain = base.make_faults, base.draw_drain


def shared(name):
    """A file in the folder of the lab's programs, by which the faults also tell the operator what they have done."""
    return Path(os.environ["MIXED_CHECK_FOLDER"]) / name


def install(program):
    shared("next").symlink_to(Path(program).resolve())
    shared("next").replace(shared("hover"))


def together(*jobs):
    threads = [threading.Thread(target=function, args=arguments) for function, *arguments in jobs]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


# ---- The operator ----

def draw_drain(draw, node):
    drain, choice = plain_drain(draw, node), draw.random()
    if not shared("format-2").exists():
        return drain
    if choice < 0.3 or shared(f"down-{node}").exists():
        return {"op": "remove", "force": True}
    return {**drain, "spread_s": draw.randint(1, drain["deadline_s"])} if choice < 0.8 else drain


def command(log, seed, faults_end):
    draw = random.Random(f"{seed} commands")

    def hover(what, words, seconds=30, **notes):
        began = now()
        done = subprocess.run(["timeout", str(seconds), "hover", *words.split()], capture_output=True, text=True,
                              cwd=shared("."))
        log(what, began=began, words=words, code=done.returncode, said=(done.stdout + done.stderr)[-300:], **notes)
        return done.returncode == 0

    while not shared("format-2").exists() and now() < faults_end:
        if shared("rolled").exists() and hover("command", "upgrade finish"):
            shared("format-2").touch()
        time.sleep(0.3)
    if not shared("format-2").exists():
        log("trouble", text="the upgrade did not finish")
    while now() < faults_end - 6:
        choice, index, cap = draw.random(), draw.randrange(base.STEADY), draw.choice([20, 40, 60])
        if choice < 0.25:
            hover("rebalance", f"rebalance --rate {REBALANCE_RATE}", draw.randint(2, 5))
        elif choice < 0.6:
            hover("cap", f"backend add 10.128.0.{index + 1} --max-connections {cap}", node=NODES[index], cap=cap)
        else:
            hover("command", f"settings --balance {draw.choice(['connections', 'connections', 'weight'])} "
                             f"--slow-start-s {draw.choice([0, 0, 10])}")
        time.sleep(draw.uniform(1, 5))
    # Shares are judged at the end, by the plain weights.
    for index in range(base.STEADY):
        any(hover("cap", f"backend add 10.128.0.{index + 1} --max-connections 0", node=NODES[index], cap=0)
            for _ in range(3))
    any(hover("command", "settings --balance weight --slow-start-s 0") for _ in range(3))


def operate(folder, seed, faults_end):
    if shared("format-2").exists():
        for index in range(BACKENDS):
            subprocess.run(["hover", "backend", "add", f"10.128.0.{index + 1}", "--zone", f"z{index % ZONES}"],
                           check=True, capture_output=True)
    shared("zoned").touch()
    threading.Thread(target=command, args=(base.Log(folder, "commands"), seed, faults_end)).start()
    base.operate(folder, seed, faults_end)


# ---- Faults ----

def roll(do, log):
    install(os.environ["MIXED_CHECK_HOVER"])
    for kind, count in ("control", 3), ("balancer", BALANCERS), ("gate", BACKENDS):
        for index in range(count):
            began = now()
            do("stop", f"{kind}:{index}", "for_s=0.2")
            time.sleep(1.2 if kind == "gate" else 2.5)
            log("fault", began=began, struck=now(), action="stop", node=f"{kind}:{index}", words=["upgrade"])
    shared("rolled").touch()


def make_faults(do, log, seed, faults_end, floods):
    draw = random.Random(f"{seed} losses")

    def wait_for(name):
        while not shared(name).exists() and now() < faults_end:
            time.sleep(0.1)

    def lose():
        while now() < faults_end - 2:
            balancer, backend = f"balancer:{draw.randrange(BALANCERS)}", draw.choice(NODES)
            node, *words = draw.choice([
                (balancer, "from=backend:0-5", "share=0.25", "by_path=true"), (balancer, "share=0.3"),
                (balancer, "from=backend:0-5", "over_bytes=1200"), (balancer, f"from={backend}", "share=0.5"),
                (balancer, f"from={backend}", "over_bytes=800"), (backend, "from=router"), (backend, "from=router"),
                (backend, "from=router", "share=0.25", "by_path=true"), (backend, "from=router", "over_bytes=1200"),
                (backend, "share=0.3"), ("router", f"from={balancer}", "share=0.3")])
            began, seconds = now(), min(draw.uniform(2, 7), faults_end - now())
            do("lose", node, *words, f"for_s={seconds:.2f}")
            time.sleep(seconds)
            log("fault", began=began, struck=began, action="lose", node=node, words=words)
            time.sleep(draw.uniform(0, 2))

    def reboot(node, seconds):
        began = now()
        do("crash" if node.startswith("balancer") else "kill", node)
        struck = now()
        shared(f"down-{node}").touch()
        time.sleep(seconds)
        shared(f"down-{node}").unlink()
        do("start", node)
        log("fault", began=began, struck=struck, action="kill", node=node, words=["zone"])

    def strike():
        """A zone is lost between two spells of the plain faults, so that no node is killed twice at once."""
        zones = random.Random(f"{seed} zones")
        plain_faults(do, log, seed, now() + (faults_end - 12 - now()) * zones.random(), floods)
        zone, seconds = zones.randrange(ZONES), zones.uniform(3, 9)
        together(*((reboot, node, seconds) for node in [*NODES[zone::ZONES], f"balancer:{zone}", f"control:{zone}"]))
        time.sleep(2)
        plain_faults(do, log, f"{seed} again", faults_end, floods)

    threading.excepthook = lambda failure: log("trouble", text=f"{failure.exc_value!r}")
    wait_for("zoned")
    if not shared("format-2").exists():
        time.sleep(3)
        roll(do, log)
        wait_for("format-2")
    together((lose,), (strike,))


# ---- The checker ----

class Record(wire.Record):
    def find_changes(self):
        super().find_changes()
        for name, closed in self.closing_times().items():
            held, drains = self.sockets[name], self.drains[name.split("/")[0]]
            if held["how"] == "ECONNABORTED" and self.is_rebalancing(closed) and not any(
                    drain["deadline"] <= closed <= drain["undone"] for drain in drains):
                held["how"] = "rebalanced"

    def is_rebalancing(self, at):
        return any(each["began"] < at < each["t"] + REBALANCE_STOPS_S for each in self.entries["rebalance"])

    def caps(self, node, start, end):
        """Each cap that the backend may have had in that time, with 0 for none."""
        allowed = {0}
        for change in self.entries["cap"]:
            if change["node"] == node and change["began"] < end:
                is_sure = change["code"] == 0 and change["t"] + SPREADS_S < start
                allowed = {change["cap"]} | (set() if is_sure else allowed)
        return allowed

    def ending(self, call, until):
        """A forced removal counts as a crash, since the backend's heirs may then reset its phones."""
        nodes = [call["node"]] if call["node"] else call["syns"]
        if any(drain.get("force") and drain["began"] < until and call["t"] < drain["undoing"]
               for node in nodes for drain in self.drains[node]):
            return "crash"
        if ending := super().ending(call, until):
            return ending
        if any(held.get("how") == "rebalanced" and held["gone"] - wire.NOTICES_S <= until for held in call["sockets"]):
            return "rebalance"
        if not call["sockets"] and any(self.caps(node, call["t"], until) != {0} for node in nodes):
            return "cap"
        return None

    def check_caps(self):
        """A server notices an end up to a second late, so only the sockets that it held well after are counted."""
        for node in NODES[:base.STEADY]:
            sockets = [held for name, held in self.sockets.items()
                       if name.startswith(node + "/") and held["address"].startswith(wire.PHONES)]
            lasting = [held for held in sockets if held["until"] > held["t"] + 2]
            for held in sockets:
                at = held["t"]
                caps = self.caps(node, at - 1, at)
                if 0 in caps or self.faults(at - SPREADS_S, at + 2, (node, node.replace("backend", "gate"))):
                    continue
                self.figures["accepted_under_a_cap"] += 1
                if (count := sum(each["t"] < at and each["until"] > at + 2 for each in lasting)) >= max(caps):
                    self.breaks("N12 over its cap", at, f"{held['socket']} beside {count}, with a cap of {max(caps)}")

    def check_rebalances(self):
        closed = sum(held.get("how") == "rebalanced" for held in self.sockets.values())
        seconds = sum(each["t"] - each["began"] + REBALANCE_STOPS_S for each in self.entries["rebalance"])
        if closed > seconds * REBALANCE_RATE:
            self.breaks("N10 rebalance too fast", self.start, f"{closed} in {seconds:.1f} s")

    def check(self):
        super().check()
        self.check_caps()
        self.check_rebalances()
        self.figures["forced_removals"] = sum("force" in change for change in self.acknowledged)
        self.figures["losses"] = len(self.faults(0, NEVER, actions=["lose"]))


def main(role, *arguments):
    wire.__file__, wire.Record, base.make_faults, base.draw_drain = __file__, Record, make_faults, draw_drain
    if role == "operate":
        return operate(*arguments[:2], float(arguments[2]))
    if role in ("serve", "phones", "judge"):
        return wire.main(role, *arguments)
    options = dict(zip(arguments[2::2], arguments[3::2]))
    old, new = options.pop("--upgrade-from", None), Path(role).resolve().with_name("hover")
    with tempfile.TemporaryDirectory(prefix="mixed-") as folder:
        os.environ.update(MIXED_CHECK_FOLDER=folder, MIXED_CHECK_HOVER=str(new))
        install(old or new)  # The lab starts whichever `hover` is beside it.
        if not old:
            shared("format-2").touch()
        flags = [word for pair in options.items() for word in pair]
        return wire.main(shutil.copy(role, folder), *arguments[:2], *flags)


if __name__ == "__main__":
    base.exit_with(main)
