"""The faults. Lanes run side by side; each plays its whole deck of episodes in a seeded order, then deals again."""

import random
import re
import shlex
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from .diary import now
from .fleet import (ALL_BALANCERS, BACKENDS, BALANCER_NAMES, CONTROLLERS, DRAIN_DEADLINE_S, SECOND_PORT, SPARE_BACKEND,
                    SPARE_BALANCER, address_of, persist)

DISKS = ("kept", "empty", "old")
ALL_BACKENDS = f"backend:0-{SPARE_BACKEND}"
STARVED_CPU = 0.02
LEFT_OUT_S, PROPAGATION_S = 2, 3


class Lane:
    """Episodes that follow one another, on nodes that are this lane's alone. Each leaves its node in service."""

    rest_s = (0.2, 1.2)

    def __init__(self, fleet, options, nodes=(), needs=(), twin=""):
        self.fleet, self.options, self.nodes, self.needs = fleet, options, nodes, needs
        self.random = random.Random(f"{options.seed} {type(self).__name__}{twin}")
        self.turn = threading.Lock()

    def node(self):
        return self.random.choice(self.nodes)

    def seconds(self, least=0.5, most=2.5):
        return self.random.uniform(least, most)

    def play(self, until):
        first = True
        while first or now() < until:
            deck = self.deck()
            self.random.shuffle(deck)
            for episode, *arguments in deck:
                if not first and now() > until:
                    return
                time.sleep(self.seconds(*self.rest_s))
                with self.turn:
                    episode(*arguments)
            first = False


class BalancerLives(Lane):
    def deck(self):
        return [*((self.restart, "kill", disk) for disk in DISKS), (self.restart, "stop", "kept"), (self.lend_spare,),
                (self.restart, "crash", self.random.choice(DISKS)), (self.blackout,)]

    def restart(self, action, disk):
        self.fleet.outage(action, self.node(), self.seconds(0.1), disk)

    def lend_spare(self):
        spare = f"balancer:{SPARE_BALANCER}"
        with self.fleet.fault("start", spare, disk="empty"):
            pass
        time.sleep(self.seconds(2, 4))
        with self.fleet.fault("kill", spare):
            pass

    def blackout(self):
        """Every balancer at once. The control plane is whole meanwhile, or empty disks would leave no set at all."""
        control, network = self.needs
        with control.turn, network.turn:
            self.fleet.outage(self.random.choice(["kill", "crash"]), f"balancer:0-{SPARE_BALANCER - 1}", 0.3,
                              self.random.choice(DISKS))


class Patches(BalancerLives):
    def deck(self):
        return [*((self.patch, node) for node in self.nodes), (self.restart, "kill", "empty"),
                (self.restart, "crash", "kept")]

    def patch(self, node):
        self.fleet.outage("stop", node, self.seconds(1, 3))


class BalancerNetwork(Lane):
    def deck(self):
        return [(self.pause,), (self.lag,), (self.isolate,), (self.cut, "router", False), (self.cut, "router", True),
                (self.cut, ALL_BACKENDS, False), (self.cut, "backend:0-3", True), (self.deafen,),
                (self.starve,)]

    def starve(self):
        self.fleet.spell("starve", self.node(), self.seconds(2, 5), cpu=STARVED_CPU)

    def pause(self):
        self.fleet.spell("pause", self.node(), self.seconds())

    def lag(self):
        self.fleet.spell("lag", self.node(), self.seconds(), delay_s=2)

    def isolate(self):
        node = self.node()
        peers = [each for each in BALANCER_NAMES if each != node]
        self.fleet.spell("partition", node, self.seconds(4, 5), from_=",".join([CONTROLLERS, *peers]))

    def cut(self, others, one_way):
        self.fleet.spell("partition", self.node(), self.seconds(1, 3), from_=others, one_way=str(one_way).lower())

    def deafen(self):
        self.fleet.spell("partition", ALL_BACKENDS, self.seconds(1, 3), from_=self.node(), one_way="true")


class ControlPlane(Lane):
    def deck(self):
        return [*((self.kill_leader, disk) for disk in DISKS), (self.kill_all,), (self.pause_leader,)]

    def leader(self):
        address = persist(lambda: self.fleet.settle()["etcd_leader"], "a leader")
        return f"control:{int(address.split('.')[-1]) - 1}"

    def strike_after_a_change(self, strike, *arguments):
        self.fleet.change("weight", self.node(), str(self.random.randint(1, 4)))
        strike(*arguments)
        self.fleet.settle()

    def kill_leader(self, disk):
        self.strike_after_a_change(self.fleet.outage, "kill", self.leader(), self.seconds(0.1, 1), disk)

    def kill_all(self):
        self.strike_after_a_change(self.fleet.outage, "kill", CONTROLLERS, self.seconds())

    def pause_leader(self):
        self.strike_after_a_change(self.fleet.spell, "pause", self.leader(), self.seconds(1.5, 3))


class SplitControl(ControlPlane):
    def deck(self):
        return [(self.cut_leader, False), (self.cut_leader, True), (self.kill_two,), (self.kill_all,),
                (self.starve_leader,)]

    def starve_leader(self):
        self.strike_after_a_change(partial(self.fleet.spell, cpu=STARVED_CPU), "starve", self.leader(),
                                   self.seconds(2, 5))

    def cut_leader(self, one_way):
        leader = self.leader()
        others = ",".join(f"control:{index}" for index in range(3) if f"control:{index}" != leader)
        self.strike_after_a_change(
            partial(self.fleet.spell, from_=others, one_way=str(one_way).lower()), "partition", leader,
            self.seconds(2, 5))

    def kill_two(self):
        self.strike_after_a_change(self.fleet.outage, "kill", self.random.choice(["control:0-1", "control:1-2"]),
                                   self.seconds())


class Drains(Lane):
    def deck(self):
        return [(self.called_off,), (self.to_the_deadline,)]

    def called_off(self):
        node = self.node()
        self.fleet.change("drain", node)
        time.sleep(self.seconds(2, 4))
        self.fleet.change("undrain", node)

    def to_the_deadline(self):
        """The gate must remember the drain through a crash."""
        node = self.node()
        self.fleet.change("drain", node)
        time.sleep(self.seconds())
        self.fleet.outage("kill", node.replace("backend", "gate"), 0.3, self.random.choice(DISKS))
        self.fleet.wait_until_empty("drain", node)
        self.fleet.change("undrain", node)


class Deploys(Lane):
    """The runbook's ways to restart a host and to forget a dead one."""

    def deck(self):
        return [(self.deploy,), (self.deploy,), (self.drain_unheard,), (self.write_off,)]

    def deploy(self):
        node = self.node()
        self.fleet.change("drain", node)
        self.fleet.wait_until_empty("drain", node)
        time.sleep(self.seconds(0.5, 1.5))
        self.fleet.outage("stop", node, self.seconds(0.1, 2), self.random.choice(DISKS))
        self.fleet.change("undrain", node)

    def drain_unheard(self):
        """The controllers cannot reach the gate, so the drain must come by way of the balancers."""
        node = self.node()
        with self.fleet.fault("partition", node, for_s=6, from_=CONTROLLERS):
            until = now() + 6
            self.fleet.change("drain", node)
            time.sleep(max(0, until - now()))
        self.fleet.change("undrain", node)

    def write_off(self):
        node = self.node()
        with self.fleet.fault("kill", node) as keys:
            time.sleep(self.seconds())
            self.fleet.change("remove", node, "--force")
            time.sleep(self.seconds())
            keys.update(disk="empty", back=now())
            self.fleet.do("start", node, disk="empty")
        self.fleet.change("add", node, "--weight", "1")


class StaleWord(Lane):
    """Drains whose gate cannot know whether they stand. The first need is the lane that fails the controllers."""

    def deck(self):
        return [(self.undrain_unheard,), (self.deadline_without_quorum,)]

    def undrain_unheard(self):
        node, seconds = self.node(), 7
        with self.needs[0].turn:
            self.fleet.change("drain", node, "--deadline-s", "4")
            with self.fleet.fault("partition", node, for_s=seconds, from_=f"{CONTROLLERS},{ALL_BALANCERS}"):
                until = now() + seconds
                self.fleet.change("undrain", node)
                if disk := self.random.choice([None, *DISKS]):
                    self.fleet.outage("kill", node.replace("backend", "gate"), 0.3, disk)
                time.sleep(max(0, until - now()))

    def deadline_without_quorum(self):
        node = self.node()
        with self.needs[0].turn:
            self.fleet.change("drain", node, "--deadline-s", "2")
            self.fleet.outage("kill", self.random.choice(["control:0-1", "control:1-2", CONTROLLERS]),
                              self.seconds(4, 6))
            self.fleet.settle()
        self.fleet.wait_until_empty("drain", node)
        self.fleet.change("undrain", node)


class Reboots(Lane):
    rest_s = (6, 14)

    def deck(self):
        return [(self.reboot_drained,)]

    def reboot_drained(self):
        """A balancer misses the drain. The host reboots, and then that balancer is all that it can hear."""
        node, (network,), seconds = self.node(), self.needs, 9
        with network.turn:
            stale = network.node()
            others = ",".join([CONTROLLERS, *(each for each in BALANCER_NAMES if each != stale)])
            with self.fleet.fault("partition", stale, for_s=seconds, from_=f"{others},{ALL_BACKENDS}"):
                until = now() + seconds
                self.fleet.change("drain", node, "--deadline-s", "1")
                time.sleep(max(0, until - 2 - now()))
                with self.fleet.fault("partition", node, for_s=6, from_=others):
                    self.fleet.outage("kill", node, 0.5)
                    time.sleep(max(0, until - 0.3 - now()))
                    self.fleet.spell("partition", stale, 4.3, from_=others)
        self.fleet.change("undrain", node)


class Ailments(Lane):
    """The gate runs and answers, but a new phone would not be served."""

    rest_s = (3, 6)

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


class Settings(Lane):
    def deck(self):
        return [(self.lend_port,), (self.fleet.configure, "--drain-deadline-s", self.random.randint(6, 8)),
                (self.fleet.configure, "--mtu", self.random.choice([1400, 1450, 1500]))]

    def lend_port(self):
        for flag, order, patience_s in (("--add-ports", "open", 4), ("--remove-ports", "shut", 1.5)):
            self.fleet.configure(flag, SECOND_PORT)
            time.sleep(PROPAGATION_S)
            self.fleet.order_phones(order)
            time.sleep(patience_s + self.options.rtt_ms / 1000)
            self.fleet.order_phones("give up")


class BackendNetwork(Lane):
    rest_s = (2, 6)

    def deck(self):
        return [(self.cut, False), (self.cut, True)]

    def cut(self, one_way):
        self.fleet.spell("partition", self.node(), self.seconds(1, 4), from_=ALL_BALANCERS,
                         one_way=str(one_way).lower())


class Membership(Lane):
    def deck(self):
        return [(self.retire,), (self.lend_spare,)]

    def retire(self):
        node = self.node()
        self.fleet.change("remove", node)
        self.fleet.wait_until_empty("remove", node)
        self.fleet.change("add", node, "--weight", str(self.random.randint(1, 3)))

    def lend_spare(self):
        spare = f"backend:{SPARE_BACKEND}"
        self.fleet.change("add", spare, "--weight", "2")
        time.sleep(self.seconds(5, 8))
        self.fleet.change("remove", spare, "--force")


class BackendFaults(Lane):
    rest_s = (2, 4)

    def deck(self):
        return [(self.crash, 0.5), (self.crash, 4), (self.kill_gate, "kept"), (self.kill_gate, "empty"), (self.pause,),
                (self.kill_gate, "kept", 3, 4)]

    def crash(self, seconds):
        self.fleet.outage("kill", self.node(), seconds)

    def kill_gate(self, disk, least=0.1, most=2):
        self.fleet.outage("kill", self.node().replace("backend", "gate"), self.seconds(least, most), disk)

    def pause(self):
        self.fleet.spell("pause", self.node(), self.seconds())


class Gates(Lane):
    """The gate's process comes and goes under a live server."""

    rest_s = (1.5, 4)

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


class Weather(Lane):
    def deck(self):
        return [*((self.flood, kind) for kind in ("syn", "ack", "rst")), *[(self.rehash,)] * 3, *self.switches()]

    def switches(self):
        return [(self.switch_stamps, "on"), (self.switch_stamps, "off")] if self.options.stamps == "switch" else []

    def flood(self, kind, strength=1):
        """A rehash in mid-flood moves real connections to balancers that are busy with fake ones."""
        with self.fleet.fault("flood", "", kind=kind, flows=int(15000 * strength * self.options.load), for_s=4):
            time.sleep(2)
            self.rehash()
            time.sleep(2)

    def rehash(self):
        with self.fleet.fault("rehash", ""):
            pass

    def switch_stamps(self, value):
        persist(lambda: self.fleet.hover("stamps", value), "stamps")
        self.fleet.diary.write("switched", value)


class FairWeather(Weather):
    rest_s = (0.5, 8)

    def deck(self):
        return [episode for episode in super().deck() if episode[0] != self.flood]


class Storm(Weather):
    rest_s = (0, 6)

    def deck(self):
        return [(self.flood, "syn", 1), (self.flood, "syn", 3), *self.switches()]


def every_kind(fleet, options, backends, balancers):
    control, network = ControlPlane(fleet, options, backends[:1]), BalancerNetwork(fleet, options, balancers[:2])
    return [control, network, BalancerLives(fleet, options, balancers[2:], needs=(control, network)),
            Drains(fleet, options, backends[1:2]), StaleWord(fleet, options, backends[2:3], needs=(control,)),
            Membership(fleet, options, backends[3:4]), BackendFaults(fleet, options, backends[4:6]),
            Ailments(fleet, options, backends[6:7]), Weather(fleet, options), Gates(fleet, options, backends[:1]),
            Settings(fleet, options)]


def gates_alone(fleet, options, backends, _):
    """No balancer fails and no flood comes, so every wait and every lost handshake is a gate's doing."""
    return [*(HarriedGates(fleet, options, [node], twin=node) for node in backends[:4]),
            Gates(fleet, options, backends[4:6]), Drains(fleet, options, backends[6:7]), FairWeather(fleet, options)]


def handshakes_in_floods(fleet, options, backends, _):
    """SYN floods go on while gates fail, and drains send a repeated SYN elsewhere."""
    return [*(AbsentGates(fleet, options, backends[first:first + 2], twin=first) for first in (0, 2)),
            Gates(fleet, options, backends[4:6]), Drains(fleet, options, backends[6:7]), Storm(fleet, options)]


def working_day(fleet, options, backends, balancers):
    """Backends deploy and balancers are patched, while controllers split and floods come."""
    return [*(Deploys(fleet, options, backends[first:first + 2], twin=first) for first in (0, 2)),
            BackendNetwork(fleet, options, backends[4:6]), SplitControl(fleet, options, backends[6:7]),
            Patches(fleet, options, balancers), Weather(fleet, options)]


def stale_knowledge(fleet, options, backends, balancers):
    """Nodes miss changes, hosts reboot and servers ail. No flood comes, so phones without stamps must be reset too."""
    control, network = SplitControl(fleet, options, backends[:1]), BalancerNetwork(fleet, options, balancers)
    return [control, network, StaleWord(fleet, options, backends[1:3], needs=(control,)),
            Reboots(fleet, options, backends[3:4], needs=(network,)), BackendFaults(fleet, options, backends[4:5]),
            Ailments(fleet, options, backends[5:7]), FairWeather(fleet, options), Settings(fleet, options)]


PLANS = {"all": every_kind, "gates": gates_alone, "floods": handshakes_in_floods, "deploys": working_day,
         "stale": stale_knowledge}


def play(fleet, options):
    draw = random.Random(options.seed)
    backends = [f"backend:{index}" for index in draw.sample(range(BACKENDS), BACKENDS)]
    balancers = [f"balancer:{index}" for index in draw.sample(range(SPARE_BALANCER), SPARE_BALANCER)]
    lanes = PLANS[options.faults](fleet, options, backends, balancers)
    until = now() + options.seconds
    with ThreadPoolExecutor(len(lanes)) as pool:
        for lane in [pool.submit(lane.play, until) for lane in lanes]:
            lane.result()
