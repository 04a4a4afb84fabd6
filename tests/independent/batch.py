"""Runs trials on new seeds, a few at a time, and prints a row for each. Exits with 1 if a promise broke in any."""

import argparse
import random
import re
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .diary import now

# Between them, every plan of faults meets both engines, and stamps on and off.
VARIANTS = [
    "--faults all --engine xdp --stamps on",
    "--faults gates --engine udp --stamps on --rtt-ms 60 --loss 0.02 --drag-s 40",
    "--faults stale --engine xdp --stamps on --rtt-ms 30",
    "--faults floods --engine xdp --stamps off --rtt-ms 100 --loss 0.02 --drag-s 20",
    "--faults deploys --engine udp --stamps on --rtt-ms 100 --loss 0.01",
    "--faults all --engine udp --stamps off --rtt-ms 30",
    "--faults gates --engine xdp --stamps switch --rtt-ms 100 --loss 0.01",
    "--faults stale --engine udp --stamps off",
    "--faults floods --engine udp --stamps on --rtt-ms 200",
    "--faults deploys --engine xdp --stamps switch",
    "--faults all --engine xdp --stamps switch --rtt-ms 100 --loss 0.02",
    "--faults all --engine udp --stamps on --rtt-ms 60 --loss 0.01",
]
FIGURES = ["connections", "faults", "machine's load average", "machine stalled, s", "cores that the trial used"]


def run(number, options):
    seed, began = random.getrandbits(32), now()
    flags, folder = f"--seed {seed} {VARIANTS[number % len(VARIANTS)]}", options.dir / str(seed)
    done = subprocess.run([sys.executable, "-m", __package__, *flags.split(), "--seconds", options.seconds,
                           "--dir", folder], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    folder.with_suffix(".txt").write_text(f"{flags}\n{done.stdout}")
    figures = {name: f"{float(value):g}" for value, name in re.findall(r"(?m)^ *([\d.]+)  (.*)", done.stdout)}
    breaches = ", ".join(re.findall(r"(?m)^BROKEN (.*)", done.stdout)) or "NO VERDICT"
    print("", flags, *(figures.get(name, "") for name in FIGURES), f"{now() - began:.0f}",
          breaches if done.returncode else "pass", "", sep=" | ", flush=True)
    if not done.returncode:
        shutil.rmtree(folder)
    return done.returncode


if __name__ == "__main__":
    parser = argparse.ArgumentParser(prog="python3 -m tests.independent.batch", description=__doc__)
    parser.add_argument("--dir", type=Path, required=True, help="keeps each verdict, and the record of each failure")
    parser.add_argument("--trials", type=int, default=len(VARIANTS))
    parser.add_argument("--first", type=int, default=0, help="the variant to begin with")
    parser.add_argument("--at-once", type=int, default=1, help="each needs four cores")
    parser.add_argument("--seconds", default="60")
    options = parser.parse_args()
    options.dir.mkdir(parents=True, exist_ok=True)
    print("", "flags", *FIGURES, "seconds", "breaches", "", sep=" | ", flush=True)
    with ThreadPoolExecutor(options.at_once) as pool:
        codes = list(pool.map(lambda number: run(options.first + number, options), range(options.trials)))
    sys.exit(any(codes))
