"""Notes when each of the fleet's processes has gone, and when its host's card has dropped packets. Usage: census FOLDER

A lab has a namespace of processes of its own, so this sees no other lab's. The end of standard input ends it.
"""

import re
import select
import sys
from contextlib import suppress
from pathlib import Path

from .diary import Diary

LOOK_S = 0.25
COMMAND = re.compile(r"[^\0]*hover\0(balancer|gate|controller)\0.*--address\0([\d.]+)\0")


def processes():
    """Yields the id, role and address of each. A child that has yet to run its own program looks like its parent."""
    for folder in Path("/proc").glob("[0-9]*"):
        with suppress(FileNotFoundError, ProcessLookupError):
            if match := COMMAND.match((folder / "cmdline").read_text()):
                parent = (folder / "stat").read_text().rpartition(")")[2].split()[1]
                if not COMMAND.match(Path("/proc", parent, "cmdline").read_text()):
                    yield folder.name, *match.groups()


def card_drops(process):
    """Those on the way in, and on the way out. A veth counts here what its ring for XDP had no room or memory for."""
    with suppress(OSError):
        for name, *counts in map(str.split, Path("/proc", process, "net/dev").read_text().splitlines()):
            if name == "eth0:":
                return int(counts[3]), int(counts[11])
    return None


if __name__ == "__main__":
    diary, known, drops = Diary(f"{sys.argv[1]}/census.jsonl"), set(), {}
    print("ready", flush=True)
    while not select.select([sys.stdin], [], [], LOOK_S)[0]:
        before, known = known, set(processes())
        for _, role, address in before - known:
            diary.write("exited", role, address)
        for process, role, address in known:
            if role != "controller" and (counts := card_drops(process)):
                if counts != (last := drops.get(process, counts)):
                    diary.write("dropped", address, counts[0] - last[0], counts[1] - last[1])
                drops[process] = counts
        diary.flush()
