#!/usr/bin/env python3
"""A fluid model of one surviving backend while a dead one's clients are told. It compares rules for the pace.

    redial_pace.py 3,0.5,2,3,2      the arguments of level() that the product uses; give several to compare them

The server logs `capacity` clients in each second, in order. A client gives up after 10 s and dials again 1 to 5 s
later, but the server still does the work. A `blind` server accepts at once and queues inside.
"""
import collections
import sys
from collections.abc import Callable

STEP, PATIENCE, ROUND_TRIP, LAG, HORIZON, BACKLOG = 0.05, 10, 0.15, 0.35, 400, 4096
Rule = Callable[["World"], float]


def fixed(w: "World") -> float:
    return max(w.orphans / 20, 200 * w.dead / w.survivors)


def ceiling(w: "World") -> float:
    return max(0.025 * w.held, 500)


def braked(w: "World") -> float:
    """Twice the proven rate with no queue, that rate at 0.1 s of queue, and nobody at 0.5 s."""
    gain = 2 - 10 * w.delay if w.delay < 0.1 else max(0, 1.25 - 2.5 * w.delay)
    w.base = w.accepted if w.delay > 0.1 or w.time == 0 else max(w.base, w.accepted)
    if w.told < max(64, 0.01 * w.held):
        return ceiling(w)
    return min(ceiling(w), max(w.base * gain, ceiling(w) / 8 if w.delay < 0.05 else 0))


def level(tau: float, target: float, regain: float, first_gain: float = 3, doubling: float = 1.0) -> Rule:
    """Holds the queue at `target` seconds, and takes `tau` seconds to correct an error."""
    def rule(w: "World") -> float:
        if w.time == 0:
            w.base, w.calm, w.has_queued = ceiling(w) / 8, 0, False
            return max(64, 0.01 * w.held) / STEP
        if w.delay >= 0.1:
            w.base, w.calm, w.has_queued = w.accepted, 0, True
            rate = w.base * max(0, 1 + (target - w.delay) / tau)
        elif w.has_queued:
            w.calm += STEP
            rate = max(w.base * (1 + target / tau) * 2 ** min(20, (w.calm / 3) ** 2), regain * w.accepted)
        else:
            w.calm += STEP
            rate = max(w.base * 2 ** min(20, w.calm / doubling), first_gain * w.accepted)
        return min(rate, max(ceiling(w), 2000 * 3000 / max(w.orphans, 3000)))
    return rule


class World:
    time: float
    told: float
    delay: float
    accepted: float
    base: float
    calm: float
    has_queued: bool

    def __init__(self, connections: float, backends: int, dead: int, ordinary: float, capacity: float, jitter: float,
                 blind: bool = False) -> None:
        self.dead, self.survivors, self.held = dead, backends - dead, connections / backends
        self.orphans = self.held * dead / self.survivors
        self.ordinary, self.capacity, self.jitter, self.blind = ordinary / self.survivors, capacity, jitter, blind

    def limit(self) -> float:
        return max(self.orphans / (self.capacity - self.ordinary), self.jitter) + 2.5 * ROUND_TRIP

    def run(self, rule: Rule) -> str:
        """When 99.9% were back, and the longest that any client queued."""
        due: dict[int, list[float]] = collections.defaultdict(lambda: [0.0, 0.0])
        queue: collections.deque[list[float]] = collections.deque()
        signals = collections.deque([(0.0, self.ordinary)] * int(LAG / STEP))
        untold, back, queued, longest, taken = self.orphans, 0.0, 0.0, 0.0, collections.deque([0.0], 20)

        def spread(step: int, first: float, last: float, amounts: tuple[float, float]) -> None:
            steps = range(step + max(1, round(first / STEP)), step + max(1, round(last / STEP)) + 1)
            for later in steps:
                due[later][0] += amounts[0] / len(steps)
                due[later][1] += amounts[1] / len(steps)

        for step in range(int(HORIZON / STEP)):
            self.time, self.told = step * STEP, self.orphans - untold
            self.delay, self.accepted = signals.popleft()
            told = min(untold, STEP * rule(self))
            untold -= told
            spread(step, 1.5 * ROUND_TRIP, 2.5 * ROUND_TRIP + self.jitter, (told, 0))
            orphans, others = due.pop(step, [0, 0])
            others += self.ordinary * STEP
            fits = 1 if self.blind else min(1, max(0, BACKLOG - queued) / (orphans + others))
            if fits < 1:
                spread(step, 1, 3, (orphans * (1 - fits), others * (1 - fits)))
            arrived = (orphans + others) * fits
            if arrived > 0:
                if queued / self.capacity > PATIENCE:
                    spread(step, PATIENCE + 1, PATIENCE + 5, (orphans * fits, others * fits))
                    orphans = 0
                queue.append([arrived, orphans * fits / arrived])
            queued += arrived
            longest = max(longest, queued / self.capacity - STEP)
            room = self.capacity * STEP
            while queue and room > 1e-9:
                some = min(room, queue[0][0])
                room, queued, back = room - some, queued - some, back + some * queue[0][1]
                queue[0][0] -= some
                if queue[0][0] <= 1e-9:
                    queue.popleft()
            taken.append(arrived / STEP if self.blind else self.capacity - room / STEP)
            recent = list(taken)
            best = max(sum(recent[at:at + 4]) / 4 for at in range(0, len(recent), 2))
            signals.append((0 if self.blind else max(queued, 0) / self.capacity, best))
            if back >= 0.999 * self.orphans:
                return f"{self.time + ROUND_TRIP / 2:5.1f} ({longest:4.1f})"
        return f"never ({longest:4.0f})"


def main() -> None:
    rules: dict[str, Rule] = {"fixed": fixed, "braked": braked}
    rules |= {text: level(*map(float, text.split(","))) for text in sys.argv[1:]}
    print(f"{'':44}{'limit':>6}" + "".join(f"{name:>16}" for name in rules))
    fleets = {"9 of 4,000, one": (36e3, 9, 1, 12), "9 of 4,000, three": (36e3, 9, 3, 12),
              "Kestrel, zone": (9e6, 1800, 600, 2500), "Target, rack": (100e6, 1800, 60, 28_000),
              "Target, zone": (100e6, 1800, 600, 28_000)}
    for name, fleet in fleets.items():
        for capacity in (40, 150, 1000) if fleet[1] == 9 else (278, 833):
            for jitter, blind in ((0, False), (5, False), (0, True)):
                world = World(*fleet, capacity, jitter, blind)
                label = f"{name}: {capacity}/s" + (f", 0-{jitter} s" if jitter else "") + (", blind" if blind else "")
                print(f"{label:44}{world.limit():6.1f}" + "".join(f"{world.run(rule):>16}" for rule in rules.values()))


main()
