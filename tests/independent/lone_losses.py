"""Lists the tries that a trial lost at a balancer in no fault, each with the age of the last hello.

    python3 -m tests.independent.lone_losses FOLDER

FOLDER is what `--dir` kept. The check itself looks only at those that fall in a long wait.
"""

import sys
from bisect import bisect_left
from collections import defaultdict
from pathlib import Path

from .capture import FRAME, PACKET_OFFSET
from .causes import causes, journeys_of
from .checks.waits import comes_too_soon, has_a_twin, was_acknowledged
from .record import Record
from .trace import balancer_at

HELLO_PORT = (4784).to_bytes(2, "big")


def main():
    record = Record(Path(sys.argv[1], "diaries")).update()
    hellos = defaultdict(list)
    for node, frames, clock in record.sightings.files:
        for offset in range(0, len(frames) - FRAME + 1, FRAME) if node == "router" else ():
            packet = frames[offset + PACKET_OFFSET:offset + PACKET_OFFSET + 24]
            if packet[22:] == HELLO_PORT:
                hellos[balancer_at(packet[16:20])].append(clock.time_of(frames, offset))
    for call in (call for call in record.calls.values() if call.acceptances):
        for each in (journeys := journeys_of(record, call)):
            if (each.is_try and each.last.place == "balancer"
                    and each.at < min(record.protected_until(call), call.ended)
                    and not causes(record, call, each) and not comes_too_soon(call, each, journeys)
                    and not has_a_twin(each, journeys) and not was_acknowledged(each, journeys)):
                times = hellos[each.last.node]
                age = each.last.at - times[bisect_left(times, each.last.at) - 1]
                print(f"LONE {each.last.at:.3f} {call.phone} at {each.last.node}: {each.segment.size} bytes, "
                      f"{age * 1000:.0f} ms after a hello")


if __name__ == "__main__":
    main()
