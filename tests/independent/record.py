"""Reads the diaries and joins them: which server had which call, and what was done to it when."""

import json
import re
from collections import defaultdict, namedtuple
from dataclasses import dataclass, field
from functools import cache
from math import inf

from .fleet import ALL_BALANCERS, CONTROLLERS, DRAIN_DEADLINE_S, SPARE_BACKEND
from .terms import Terms
from .trace import Sightings

AILMENTS = ("freeze", "firewall", "block")

Change = namedtuple("Change", "asked acknowledged op backend extra answer")
Listing = namedtuple("Listing", "asked answered backends settings")
Setting = namedtuple("Setting", "asked acknowledged flag value counter")
Foreign = namedtuple("Foreign", "at server phone depth flags size sequence")
# A backend is closed to new connections from `shut` until `reopening` is asked for; `reopened` is its acknowledgement.
Closure = namedtuple("Closure", "backend shut deadline latest_deadline reopening reopened")


@cache
def names(target, node):
    kind, _, span = target.partition(":")
    first, _, last = span.partition("-")
    return node.startswith(kind + ":") and int(first) <= int(node.split(":")[1]) <= int(last or first)


def first_clear(start, length, spans):
    """When the first stretch of that length begins that none of the spans touches."""
    for began, ended in sorted(spans):
        if began < start + length:
            start = max(start, ended)
    return start


class Fault(namedtuple("Fault", "began in_force ended action target keys")):
    def hits(self, node):
        return names(self.target, node)

    def overlaps(self, start, end):
        return self.began <= end and start <= self.ended

    @property
    def lost_state(self):
        return self.keys.get("disk", "kept") != "kept"


@dataclass
class Side:
    """What one end of a stream did. A size of 0 is the FIN."""

    writes: list = field(default_factory=list)  # Of (time, size).
    reads: list = field(default_factory=list)  # Of (time, size, checksum).
    listening: float = inf
    quit: float = inf
    failed: float = inf
    error: str = None


@dataclass
class Acceptance:
    at: float
    server: str
    phone: str
    terms: Terms = field(repr=False)
    released: float = inf
    side: Side = field(default_factory=Side, repr=False)

    @property
    def backend(self):
        return self.server.split("@")[0]


@dataclass
class Call:
    node: str
    phone: str
    manner: str
    dialled: float
    connected: float = inf
    ended: float = inf
    how: str = "open"
    sent: list = field(default_factory=list)  # Of (time, line), as is `answers`.
    answers: list = field(default_factory=list)
    partial: str = ""
    acceptances: list = field(default_factory=list)
    offers: list = field(default_factory=list)  # Of (time, server): each SYN-ACK, but for repeats.
    first_numbers: dict = field(default_factory=dict)  # The sequence number of its SYN, at each server.
    name: str = ""
    parts: tuple = ()  # A stream's script: the phone's part, then the server's.
    side: Side = field(default_factory=Side)
    unmuted: float = None
    terms: Terms = None

    def homes(self):
        """When and where its handshake began. If no server accepted it, that is any backend that had its SYN."""
        if not self.acceptances:
            return [(at, server.split("@")[0]) for at, server in self.offers if at < self.connected]
        first = min(self.acceptances, key=lambda each: each.at)
        times = [at for at, server in self.offers if server == first.server and at < self.connected]
        return [(max(times, default=first.at), first.backend)]

    def unfinished(self):
        if "+streams" not in self.node:
            return self.how == "open" and (self.connected == inf or len(self.answers) < len(self.sent))
        return self.how == "open" or self.how == "hung up" and self.side.quit == inf and any(
            each.released == inf for each in self.acceptances)

    @property
    def offered_to(self):
        return {server.split("@")[0] for _, server in self.offers}

    @property
    def backend(self):
        return self.acceptances[0].backend if self.acceptances else None


class Record:
    """All that happened. `update` reads what has been written since it was last called."""

    def __init__(self, folder):
        self.folder, self.offsets = folder, defaultdict(int)
        self.calls, self.acceptances, self.calls_of = {}, {}, defaultdict(list)
        self.faults, self.changes, self.listings, self.stalls, self.foreign, self.waits = [], [], [], [], [], []
        self.forwarded, self.finals, self.log = defaultdict(list), {}, []
        self.unmatched, self.offers, self.locks, self.end = [], [], [], 0
        self.steered, self.settings, self.missed, self.overflows, self.costs = [], [], 0, [], {}
        self.repeats = defaultdict(list)  # When each backend sent a fake flow its SYN-ACK again.
        self.switched_off = inf  # The phones' programs end after the audit, and that closes their connections.
        self.options, self.audit, self.losses, self.backwards, self.switches = {}, {}, defaultdict(list), [], []
        self.sightings, self.exits, self.carried, self.miscounts = Sightings(folder), [], defaultdict(list), []
        self.congestion = []  # When a packet between two machines was slow or lost.
        self.card_drops = []  # Of (time, address, in, out). They excuse nothing.

    def update(self):
        for path in sorted(self.folder.rglob("*.jsonl")):
            writer = path.stem
            with path.open("rb") as file:
                file.seek(self.offsets[path])
                for line in file:
                    if line.endswith(b"\n"):
                        self.offsets[path] += len(line)
                        kind, at, *fields = json.loads(line)
                        self.end = max(self.end, at) if kind != "congested" else self.end  # Those go on afterwards.
                        getattr(self, f"on_{kind}")(writer, at, *fields)
        self.match()
        self.changes.sort(key=lambda change: change.asked)
        self.closures = list(self.find_closures())
        return self

    def caller(self, phone, at):
        return next((call for call in reversed(self.calls_of[phone]) if call.dialled <= at), None)

    def match(self):
        """Gives each call what the servers saw of it. What fits no call yet is kept for the next time."""
        acceptances, offers, self.unmatched, self.offers = self.unmatched, self.offers, [], []
        for each in acceptances:
            call = self.caller(each.phone, each.at)
            (call.acceptances if call else self.unmatched).append(each)
        for call in (call for call in self.calls.values() if len(call.acceptances) > 1 and call.answers):
            call.acceptances.sort(key=lambda each: each.server != call.answers[0][1].split()[0])  # The answerer leads.
        for at, server, phone, sequence in offers:
            if call := self.caller(phone, at):
                call.offers.append((at, server))
                call.first_numbers.setdefault(server, sequence)
            else:
                self.offers.append((at, server, phone, sequence))

    def on_dialled(self, node, at, number, phone, manner):
        self.calls[node, number] = Call(node, phone, manner, at, name=f"{node} {number}")
        self.calls_of[phone].append(self.calls[node, number])

    def on_connected(self, node, at, number, terms):
        self.calls[node, number].connected, self.calls[node, number].terms = at, Terms(*terms)

    def on_sent(self, node, at, number, text):
        self.calls[node, number].sent.append((at, text[:-1]))

    def on_got(self, node, at, number, text):
        call = self.calls[node, number]
        *lines, call.partial = (call.partial + text).split("\n")
        call.answers += [(at, line) for line in lines]

    def on_ended(self, node, at, number, how):
        self.calls[node, number].ended, self.calls[node, number].how = at, how

    def on_scripted(self, node, _, number, *parts):
        self.calls[node, number].parts = parts

    def on_unmuted(self, node, at, number):
        self.calls[node, number].unmuted = at

    def side(self, writer, number):
        return (self.acceptances if "@" in writer else self.calls)[writer, number].side

    def on_listening(self, writer, at, number):
        self.side(writer, number).listening = at

    def on_wrote(self, writer, at, number, size):
        self.side(writer, number).writes.append((at, size))

    def on_read(self, writer, at, number, size, checksum):
        self.side(writer, number).reads.append((at, size, checksum))

    def on_quit(self, writer, at, number, _):
        self.side(writer, number).quit = at

    def on_failed(self, writer, at, number, error):
        self.side(writer, number).failed, self.side(writer, number).error = at, error

    def on_lost(self, _, at, phone):
        self.losses[phone].append(at)

    def on_backwards(self, _, at, phone, newest, value):
        self.backwards.append((at, phone, newest, value))

    def on_clock(self, *_):
        """The captures go by it."""

    def on_congested(self, _, at):
        self.congestion.append(at)

    def on_exited(self, _, *fields):
        self.exits.append(fields)

    def on_dropped(self, _, *fields):
        self.card_drops.append(fields)

    def on_carried(self, _, at, balancer):
        self.carried[balancer].append(at)

    def on_counted(self, _, __, miscounts):
        self.miscounts.append(miscounts)

    def on_switched(self, _, at, value):
        self.switches.append((at, value))

    def on_audit(self, _, at, audit):
        self.audit, self.switched_off = audit, at

    def on_options(self, _, __, options):
        self.options = options

    def on_final(self, node, at):
        self.finals[node] = at

    def on_accepted(self, server, at, number, phone, terms):
        self.acceptances[server, number] = Acceptance(at, server, phone, Terms(*terms))
        self.unmatched.append(self.acceptances[server, number])

    def on_offered(self, server, at, phone, sequence):
        self.offers.append((at, server, phone, sequence))

    def on_repeated(self, server, at):
        self.repeats[server.split("@")[0]].append(at)

    def on_steered(self, server, at, balancer):
        self.steered.append((at, server.split("@")[0], balancer))

    def on_missed(self, _, __, packets):
        self.missed += packets

    def on_released(self, server, at, number):
        self.acceptances[server, number].released = at

    def on_forwarded(self, _, at, balancer, counter):
        self.forwarded[balancer].append((at, counter))

    def on_foreign(self, server, at, *fields):
        self.foreign.append(Foreign(at, server, *fields))

    def on_fault(self, _, *fields):
        fault = Fault(*fields)
        if fault.action == "partition":  # The lab heals it on time, even if its episode goes on.
            fault = fault._replace(ended=min(fault.ended, fault.in_force + fault.keys["for_s"] + 0.05))
        self.faults.append(fault)

    def on_change(self, _, *fields):
        self.changes.append(Change(*fields))

    def on_configured(self, _, *fields):
        self.settings.append(Setting(*fields))

    def on_costs(self, _, __, costs):
        self.costs = {name: max(value, self.costs.get(name, 0)) for name, value in costs.items()}

    def on_listed(self, _, *fields):
        self.listings.append(Listing(*fields))

    def on_waited(self, _, at, backend, emptied):
        self.waits.append((at, backend, emptied))

    def on_stalled(self, _, at, until):
        """Two machines that stall together take the time off only once."""
        met = [each for each in self.stalls if each[0] < until and at < each[1]] + [(at, until)]
        self.stalls = [each for each in self.stalls if each not in met] + [(min(met)[0], max(end for _, end in met))]

    def on_locked(self, _, at, until):
        self.locks.append((at, until))

    def on_overflowed(self, _, at, until):
        self.overflows.append((at, until))

    def on_log(self, _, at, entries):
        self.log = entries

    def on_over(self, *_):
        """Marks how long the final check waited."""

    def on_refused(self, *_):
        """A failed command promises nothing. It is in the diary for whoever reads it."""

    def running_time(self, start, end):
        """The seconds between two times, less those in which this machine did not run a process that was due."""
        return end - start - sum(max(0, min(end, until) - max(start, at)) for at, until in self.stalls)

    def out_of_reach(self, change):
        """Whether a gate did not confirm a drain, and a fault kept it from the controllers. Their word will not do."""
        cuts = [fault for fault in self.faults
                if fault.hits(change.backend) and CONTROLLERS in fault.keys.get("from_", "")]
        return change.answer["unconfirmed"] and any(
            fault.overlaps(change.asked - 1, change.acknowledged) for fault in self.halts(change.backend) + cuts)

    def setting(self, flag, first, start, end):
        """The values that a setting may have had between two times."""
        changes = [each for each in self.settings if each.flag == flag]
        settled = [first, *(each.value for each in changes if each.acknowledged < start)][-1]
        return [settled, *(each.value for each in changes if each.asked < end and start <= each.acknowledged)]

    def without_quorum(self, backend):
        """The spans in which a fault certainly kept its gate from a quorum: two controllers down, or no path."""
        return [(fault.in_force, fault.keys["back"] if fault.action == "kill" else fault.began + fault.keys["for_s"])
                for fault in self.faults if fault.action == "kill" and re.fullmatch(r"control:.-.", fault.target)
                or fault.hits(backend) and fault.keys.get("from_") == f"{CONTROLLERS},{ALL_BALANCERS}"]

    def earliest_close(self, backend, deadline):
        return max([deadline, *(end for start, end in self.without_quorum(backend) if start < deadline < end)])

    def find_closures(self):
        spare = f"backend:{SPARE_BACKEND}"
        for change in [Change(0, 0, "remove", spare, ["--force"], {"unconfirmed": []}), *self.changes]:
            if change.op in ("drain", "remove"):
                end = min(((each.asked, each.acknowledged) for each in self.changes if each.asked > change.asked
                           and each.backend == change.backend and each.op in ("add", "undrain")), default=(inf, inf))
                if "--force" in change.extra:
                    yield Closure(change.backend, change.acknowledged + 3, change.asked, inf, *end)
                    continue
                lengths = [int(change.extra[-1])] if change.extra else self.setting(
                    "--drain-deadline-s", DRAIN_DEADLINE_S, change.asked, change.acknowledged)
                yield Closure(change.backend, change.acknowledged + (3 if self.out_of_reach(change) else 0),
                              self.earliest_close(change.backend, change.asked + min(lengths)),
                              change.acknowledged + max(lengths), *end)

    def until_started(self, fault):
        """No node can attach its programs while the kernel's network lock is held, so a kill lasts until it is free."""
        for at, until in self.locks if fault.action in ("kill", "crash", "stop") else ():
            if at - 0.25 < fault.ended < until:
                fault = fault._replace(ended=until)
        return fault

    def halts(self, backend):
        """The faults in which its gate did not run."""
        gate = backend.replace("backend", "gate")
        return [self.until_started(fault) for fault in self.faults
                if fault.action in ("kill", "stop", "pause") and (fault.hits(backend) or fault.hits(gate))]

    def outages(self, backend):
        """Those, and the faults that kept phones from its server in some other way."""
        return self.halts(backend) + [fault for fault in self.faults if fault.hits(backend) and (
            fault.action in AILMENTS or ALL_BALANCERS in fault.keys.get("from_", ""))]

    def cuts_with_controllers(self, backend):
        """The partitions that kept it from the controllers and from some balancers at once."""
        return [fault for fault in self.faults
                if fault.hits(backend) and fault.keys.get("from_", "").startswith(f"{CONTROLLERS},balancer")]

    def starvations(self, backend):
        gate = backend.replace("backend", "gate")
        return [fault for fault in self.faults if fault.action == "starve" and fault.hits(gate)]

    def lost(self, call, start, end):
        """Whether the radio lost one of this call's packets meanwhile, or one that was then on its way."""
        return any(start - 0.1 <= at <= end for at in self.losses.get(call.phone, ()))

    def crash_of(self, call):
        """The crash that took this call's server, if any."""
        homes = call.homes()
        for fault in self.faults:
            if fault.action == "kill" and fault.target.startswith("backend:"):
                if any(backend == fault.target and at < fault.in_force for at, backend in homes):
                    return fault
                # A host may die between its SYN-ACK and its tap's note of it.
                if not homes and call.dialled < fault.in_force and fault.began - call.connected < 1:
                    return fault
        return None

    def held_until(self, acceptance):
        """A server that crashes does not say that it has let go."""
        return min([acceptance.released, *(fault.in_force for fault in self.faults if fault.action == "kill"
                                           and fault.target == acceptance.backend and acceptance.at < fault.in_force)])

    def protected_until(self, call):
        """When the first promise stopped covering this call, by the limits that docs/guarantees.md sets to it."""
        crash = self.crash_of(call)
        ends = [crash.began if crash else inf, *(each.side.quit for each in call.acceptances)]
        for at, backend in call.homes():
            ends += [closure.deadline for closure in self.closures if closure.backend == backend
                     and closure.deadline < closure.reopened and at < closure.reopening]
        return min(ends)

    def awaited(self):
        """The calls that still owe the final check an answer."""
        return [call for call in self.calls.values()
                if call.unfinished() and (call.connected == inf or self.protected_until(call) == inf)]
