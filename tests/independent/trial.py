"""One trial: a lab, phones, faults, the final check, and the record of it all."""

import argparse
import os
import time

from . import audit, faults
from .diary import now
from .fleet import CONTROLLERS, PATIENCE_S, Fleet, persist
from .record import Record

NODES = ("phone", "phone-no-timestamps")
CALM_S = 7  # With no fault at all, in which phones whose connections have gone must be told.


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
    flags.add_argument("--faults", choices=list(faults.PLANS), default="all")
    flags.add_argument("--rival", help="a rival design to run in Windhover's place")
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


def final_check(fleet, phones, patience_s):
    for each in phones:
        print("final", file=each.stdin, flush=True)
    fleet.outage("kill", CONTROLLERS, 0)
    fleet.settle()
    fleet.diary.write("log", persist(lambda: fleet.hover("log", "--limit", "10000"), "the log")["log"])
    fleet.diary.flush()
    record, deadline = Record(fleet.diaries), now() + patience_s
    persist(lambda: len(record.update().finals) == len(phones), "the phones' last messages")
    began = now()
    while (record.update().awaited() or now() < began + CALM_S) and now() < deadline:
        time.sleep(min(10, 0.5 + (now() - began) / 4))  # Each look costs enough to slow a small machine.
    fleet.diary.write("over")
    return record


def costs(fleet, began):
    """The lab's processes have a namespace of their own, so they are all that its /proc shows."""
    lines = fleet.shell("operator", "cat /proc/[0-9]*/stat || true").splitlines()
    ticks = sum(int(each) for line in lines for each in line.rpartition(")")[2].split()[11:15])
    return {"machine's cores": os.cpu_count(), "machine's load average": os.getloadavg()[0],
            "cores that the trial used": ticks / os.sysconf("SC_CLK_TCK") / (now() - began)}


def run(folder, options):
    # A rival is known to leave drains and connections hanging, so it is not waited for.
    drain_patience_s, final_patience_s = (1, 1) if options.rival else (30, PATIENCE_S)
    fleet = Fleet(folder, drain_patience_s)
    fleet.up("--stamps", "off" if options.stamps == "off" or options.rival else "on",
             "--engine", "udp" if options.rival else options.engine, "--rtt-ms", options.rtt_ms,
             *(["--rival", options.rival] if options.rival else []))
    try:
        began = now()
        watchers = ready([fleet.start("router:0", "capture"), fleet.start("operator", "machine")])
        fleet.diary.write("clock", time.time() - now())
        fleet.diary.write("options", {name: value for name, value in vars(options).items() if name != "dir"})
        phones = start_phones(fleet, options)
        time.sleep(3)
        faults.play(fleet, options)
        fleet.diary.write("costs", costs(fleet, began))
        record = final_check(fleet, phones, final_patience_s)
        if not options.rival:
            audit.take(fleet, record)
        for each in phones + watchers:
            each.stdin.close()
            assert each.wait(PATIENCE_S) == 0, f"failed: {each.args}"
    finally:
        fleet.diary.flush()
        fleet.lab("down")
    return record.update()
