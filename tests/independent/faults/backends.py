"""Backends and gates that die, stall, ail or are cut off."""

import re
import shlex
import time

from ..diary import now
from ..fleet import ALL_BALANCERS, BACKEND_NAMES, BALANCER_NAMES, DRAIN_DEADLINE_S, address_of
from ..limits import LEFT_OUT_S
from .lane import DISKS, STARVED_CPU, Lane


class BackendFaults(Lane):
    has_crashed = False
    rest_s = (2, 4)
    plays_with = "backend"

    def deck(self):
        return [(self.crash, 0.5), (self.crash, 4), (self.kill_gate, "kept"), (self.kill_gate, "empty"), (self.pause,),
                (self.kill_gate, "kept", 3, 4)]

    def crash(self, seconds):
        node = self.node()
        if not self.has_crashed:
            self.disinherit(node)
        self.has_crashed = True
        self.fleet.outage("kill", node, seconds)

    def disinherit(self, node):
        """No gate hears this host again. Otherwise its heirs would reset its phones before any of them could speak."""
        gates = ", ".join(map(address_of, BACKEND_NAMES))
        rule = f"ip saddr {address_of(node)} ip daddr {{ {gates} }} drop"
        self.fleet.shell("router:0",
                         f'nft "table ip heirs {{ chain on {{ type filter hook forward priority 0; {rule}; }}; }}"')

    def kill_gate(self, disk, least=0.1, most=2):
        self.fleet.outage("kill", self.node().replace("backend", "gate"), self.seconds(least, most), disk)

    def pause(self):
        self.fleet.spell("pause", self.node(), self.seconds())


class BackendNetwork(Lane):
    rest_s = (2, 6)
    plays_with = "backend"

    def deck(self):
        return [(self.cut, False), (self.cut, True)]

    def cut(self, one_way):
        self.fleet.spell("partition", self.node(), self.seconds(1, 4), from_=ALL_BALANCERS,
                         one_way=str(one_way).lower())


class Ailments(Lane):
    """The gate runs and answers, but a new phone would not be served."""

    rest_s = (3, 6)
    plays_with = "backend"

    def deck(self):
        return [(self.freeze_server,), (self.firewall,), (self.block_data_port,)]

    def freeze_server(self):
        node = self.node()
        server = f"$(cat {shlex.quote(str(self.fleet.diaries / node))}.pid)"
        with self.fleet.mishap("freeze", node, node, f"kill -STOP {server}", f"kill -CONT {server}"):
            time.sleep(self.seconds(3.5, 5))

    def firewall(self):
        node = self.node()
        rules = "table inet mishap { chain in { type filter hook input priority 0; tcp dport $HOVER_PORT drop; }; }"
        with self.fleet.mishap("firewall", node, node, f'nft "{rules}"', "nft delete table inet mishap"):
            time.sleep(self.seconds(3.5, 5))

    def block_data_port(self):
        """In the lab's fabric, since a gate takes packets ahead of its host's firewall. Late SYNs are counted."""
        node = self.node()
        table, match = f"ip {node.replace(':', '')}", f"ip daddr {address_of(node)} udp dport 6080"
        rules = f"table {table} {{ chain on {{ type filter hook forward priority 0; {match} drop; }}; }}"
        syns = "; ".join(f"insert rule {table} on ip saddr {address_of(each)} {match} @th,64,8 2 @th,116,4 0 counter"
                         for each in BALANCER_NAMES)
        with self.fleet.mishap("block", node, "router:0", f'nft "{rules}"', f"nft delete table {table}") as keys:
            time.sleep(LEFT_OUT_S)
            keys["late_syns"] = [(now(), {})]
            self.fleet.shell("router:0", f'nft "{syns}"')
            until = now() + self.seconds(1.5, 3)
            while now() < until:
                time.sleep(max(0, min(0.5, until - now())))
                at, listing = now(), self.fleet.shell("router:0", f"nft list table {table}")
                counts = re.findall(r"saddr (\S+) .* packets (\d+)", listing)
                keys["late_syns"].append((at, {address: int(count) for address, count in counts}))


class Gates(Lane):
    """The gate's process comes and goes under a live server."""

    rest_s = (1.5, 4)
    plays_with = "backend"

    def deck(self):
        return [*((self.restart, action, disk) for action in ("kill", "stop") for disk in DISKS), (self.freeze,),
                (self.starve,)]

    def starve(self):
        self.fleet.spell("starve", self.gate(), self.seconds(1, 4), cpu=STARVED_CPU)

    def gate(self):
        return self.node().replace("backend", "gate")

    def restart(self, action, disk):
        self.fleet.outage(action, self.gate(), self.random.choice([0, self.seconds(0.1, 4)]), disk)

    def freeze(self):
        self.fleet.spell("pause", self.gate(), self.seconds(0.3, 4))


class AbsentGates(Gates):
    def deck(self):
        return [*super().deck(), (self.stay_down,)]

    def stay_down(self):
        self.fleet.outage("kill", self.gate(), self.seconds(6, 9), self.random.choice(DISKS))


class HarriedGates(Gates):
    def deck(self):
        return [*super().deck(), (self.stutter,), (self.stutter,), (self.overrun, "drain"), (self.overrun, "remove")]

    def stutter(self):
        """Each gate is killed before the last has had time to recover."""
        gate = self.gate()
        for _ in range(3):
            self.fleet.outage("kill", gate, self.seconds(0, 0.5), self.random.choice(DISKS))
            time.sleep(self.random.choice([0, 0.05, 0.5]))

    def overrun(self, op):
        """The gate is out when the deadline passes, or goes while it is closing connections."""
        node = self.node()
        self.fleet.change(op, node)
        time.sleep(DRAIN_DEADLINE_S + self.seconds(-2, 2))
        gate, fault = node.replace("backend", "gate"), self.random.choice(["pause", *DISKS])
        if fault == "pause":
            self.fleet.spell("pause", gate, self.seconds(1, 3))
        else:
            self.fleet.outage("kill", gate, self.seconds(0.1, 3), fault)
        self.fleet.wait_until_empty(op, node)
        self.fleet.change("add", node, "--weight", str(self.random.randint(1, 2)))
