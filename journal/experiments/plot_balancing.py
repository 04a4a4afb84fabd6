"""Draws the plots of journal/balancing-by-load.md.

    experiment-balancing cases | python3 plot_balancing.py > balancing.svg
"""

import collections
import csv
import sys

LEFT, HEIGHT, PANEL, MOST = 40, 120, 170, 2.2
COLOURS = "#2166ac", "#b2182b", "#1b7837"  # The emptiest, the fullest, and the one that was disturbed.


def draw(name: str, samples: list[list[float]], top: int) -> None:
    def y(load: float) -> str:
        return f"{top + HEIGHT * (1 - load / MOST):.1f}"

    print(f'<text x="{LEFT}" y="{top - 4}" font-weight="bold">{name}</text>')
    for load in 0, 1, 2:
        print(f'<path d="M{LEFT} {y(load)}h{len(samples)}" stroke="#ccc"/><text x="24" y="{y(load)}">{load}</text>')
    for second in range(0, len(samples), 120):
        print(f'<text x="{LEFT + second}" y="{top + HEIGHT + 14}">{second} s</text>')
    for column, colour in enumerate(COLOURS, 1):
        points = " ".join(f"{LEFT + sample[0]:.0f},{y(sample[column])}" for sample in samples[::2])
        print(f'<polyline fill="none" stroke="{colour}" points="{points}"/>')


def main() -> None:
    cases: dict[str, list[list[float]]] = collections.defaultdict(list)
    for name, *numbers in csv.reader(sys.stdin):
        cases[name].append([float(number) for number in numbers])
    print(f'<svg xmlns="http://www.w3.org/2000/svg" width="660" height="{PANEL * len(cases)}"',
          'font-family="sans-serif" font-size="12"><rect width="100%" height="100%" fill="white"/>')
    for number, (name, samples) in enumerate(cases.items()):
        draw(name, samples, 24 + PANEL * number)
    print("</svg>")


if __name__ == "__main__":
    main()
