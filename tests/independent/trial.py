"""One trial: a lab, phones, faults, the final check, and the record of it all."""

import argparse
import os
import time
from contextlib import contextmanager

from . import audit
from .apart import splice
from .apart.meeting import Meeting
from .checks.resets import SETTLED_S
from .diary import now
from .faults import plans
from .fleet import CONTROLLERS, PATIENCE_S, Fleet, persist
from .record import Record

NODES = ("phone", "phone-no-timestamps")
CALM_S = 4  # With no fault at all, in which phones whose connections have gone must be told.


def machine_list(text):
    if len(machines := text.split(",")) < 3:
        raise argparse.ArgumentTypeError("phones, balancers and backends need a machine each")
    return machines


def add_machine_flags(flags):
    flags.add_argument("--machines", type=machine_list, default=[], metavar="A,B,C[,...]",
                       help="IPv4 addresses: of the phones and controllers, of the balancers, and of the backends")
    flags.add_argument("--machine", type=int, default=0, help="which of those this one is")
    flags.add_argument("--port", type=int, default=6100, help="the machines meet on this and the next")


def parser():
    flags = argparse.ArgumentParser(prog="python3 -m tests.independent")
    flags.add_argument("--seed", type=int, default=1)
    flags.add_argument("--seconds", type=float, default=40, help="of faults; longer if one has yet to happen")
    flags.add_argument("--load", type=float, default=1, help="multiplies connections, messages and floods")
    flags.add_argument("--stamps", choices=["on", "off", "switch"], default="on")
    flags.add_argument("--engine", choices=["udp", "xdp"], default="xdp")
    flags.add_argument("--rtt-ms", type=float, default=0, help="every phone's round trip")
    flags.add_argument("--loss", type=float, default=0, help="the share of the phones' packets that is lost, each way")
    flags.add_argument("--drag-s", type=float, default=5, help="the longest that a handshake's ACKs are all lost")
    flags.add_argument("--faults", choices=list(plans.PLANS), default="all")
    flags.add_argument("--rival", help="a rival design to run in Windhover's place")
    add_machine_flags(flags)
    return flags


def ready(programs):
    assert all(each.stdout.readline() for each in programs), "a program failed to start"
    return programs


def start_phones(fleet, options):
    radios = ready([fleet.start(node, "radio", options.loss) for node in NODES])
    fleet.chat_phones = [fleet.start(node, "phones", options.seed, options.load) for node in NODES]
    return [*radios, *fleet.chat_phones,
            *(fleet.start(node, "streamers", options.seed, options.load, options.seconds, options.drag_s)
              for node in NODES)]


def final_check(fleet, meeting, phones, patience_s):
    for each in phones:
        print("final", file=each.stdin, flush=True)
    fleet.outage("kill", CONTROLLERS, 0)
    fleet.settle()
    fleet.diary.write("log", persist(lambda: fleet.hover("log", "--limit", "10000"), "the log")["log"])
    fleet.diary.flush()
    time.sleep(SETTLED_S)
    fleet.order_phones("calm")
    record, deadline = Record(fleet.diaries), now() + patience_s
    persist(lambda: len(record.update().finals) == len(phones), "the phones' last messages")
    began = now()
    while now() < deadline:
        meeting.gather(".jsonl")
        if not record.update().awaited() and now() > began + CALM_S:
            break
        time.sleep(min(10, 0.5 + (now() - began) / 4))  # Each look costs enough to slow a small machine.
    fleet.diary.write("over")
    return record


def ticks_used(fleet):
    """The lab's processes have a namespace of their own, so they are all that its /proc shows."""
    lines = fleet.shell("operator", "cat /proc/[0-9]*/stat || true").splitlines()
    return sum(int(each) for line in lines for each in line.rpartition(")")[2].split()[11:15])


@contextmanager
def running(programs):
    yield programs
    for each in programs:
        each.stdin.close()
        assert each.wait(PATIENCE_S) == 0, f"failed: {each.args}"


def play(fleet, lanes, options):
    began, ticks = now(), ticks_used(fleet)
    plans.play(lanes, options.seconds)
    cores = (ticks_used(fleet) - ticks) / os.sysconf("SC_CLK_TCK") / (now() - began)
    fleet.diary.write("costs", {"machine's cores": os.cpu_count(), "machine's load average": os.getloadavg()[0],
                                "cores that the trial used": cores})
    fleet.diary.flush()


def lead(fleet, meeting, lanes, options):
    """The part of the machine that has the phones. Returns the record so far."""
    fleet.diary.write("options", {name: value for name, value in vars(options).items() if name != "dir"})
    # Linux loses its local routes for a moment as it gets its first rule, which must not be when the first lag begins.
    fleet.shell("router:0", "ip rule add priority 1 table 1; ip rule delete priority 1")
    with running(ready([fleet.start("router:0", "capture")])), running(start_phones(fleet, options)) as phones:
        time.sleep(3)
        meeting.reach("begun")
        play(fleet, lanes, options)
        meeting.wait_for_others("played")
        record = final_check(fleet, meeting, phones, 1 if options.rival else PATIENCE_S)
        if not options.rival:
            findings = audit.take(fleet, record)
            meeting.reach("checked")
            audit.count(fleet)
            meeting.wait_for_others("counted")
            fleet.diary.write("audit", findings)
    meeting.reach("over")
    return record


def follow(fleet, meeting, lanes, options):
    meeting.wait(0, "begun")
    play(fleet, lanes, options)
    meeting.reach("played")
    meeting.wait(0, "checked")
    audit.count(fleet)
    meeting.reach("counted")
    meeting.wait(0, "over")


def run(folder, options):
    """Returns the record, which of several machines only the first has."""
    fleet = Fleet(folder, 1 if options.rival else 30)  # A rival leaves drains and connections hanging.
    meeting, lanes, is_first = Meeting(fleet.diaries, options), plans.lanes_of(fleet, options), options.machine == 0
    with meeting.open():
        fleet.up("--stamps", "off" if options.stamps == "off" or options.rival else "on",
                 "--engine", "udp" if options.rival else options.engine, "--rtt-ms", options.rtt_ms,
                 *(["--rival", options.rival] if options.rival else []))
        try:
            if options.machines:
                homes = plans.deal(lanes, len(options.machines))
                lanes = plans.share(lanes, homes, options.machine)
                fleet.nodes = {node for node in homes if homes[node] == options.machine}
                (splice.lead if is_first else splice.follow)(fleet, meeting, options, homes)
            with running(ready([fleet.start("operator", "machine"), fleet.start("operator", "census")])):
                record = (lead if is_first else follow)(fleet, meeting, lanes, options)
        finally:
            fleet.diary.flush()
            fleet.lab("down")
        meeting.reach("down")
        if not is_first:
            return meeting.wait_until_closed(0)
        meeting.wait_for_others("down")
        meeting.gather((".jsonl", ".frames"))
    return record.update()
