#!/usr/bin/env python3
"""Runs a scenario, and counts the segments that a fabric with unequal paths would reorder after the first balancer.

The lab's paths are equally fast, so each outer port is given a delay of its own afterwards.
Usage: reordering.py HOVER_LAB SCENARIO
"""

import random
import socket
import struct
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator

SO_TIMESTAMPNS, SO_RCVBUFFORCE, ETH_P_ALL = 35, 33, 3
FIRST_PATH_PORT, INNER_AT = 61440, 40


def segments(seconds: float) -> Iterator[tuple[int, int, bytes]]:
    """The time, path and flow of each IPv4 segment that this host tunnels."""
    with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ETH_P_ALL)) as tap:
        tap.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        tap.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 64 << 20)
        tap.settimeout(seconds)
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            packet, notes, _, sender = tap.recvmsg(100, 64)
            path, inner = int.from_bytes(packet[20:22], "big") - FIRST_PATH_PORT, packet[INNER_AT:]
            if sender[2] == socket.PACKET_OUTGOING and 0 <= path < 16 and inner[:1] == b"\x45":
                whole, nanoseconds = struct.unpack("qq", notes[0][2])
                yield whole * 10**9 + nanoseconds, path, inner[12:24]


def report(seen: list[tuple[int, int, bytes]]) -> None:
    for spread_us in (100, 1000):
        delays = [1000 * spread_us * place // 15 for place in random.Random(1).sample(range(16), 16)]
        latest: dict[bytes, int] = {}
        early = 0
        for sent, path, flow in seen:
            early += sent + delays[path] < latest.get(flow, 0)
            latest[flow] = max(sent + delays[path], latest.get(flow, 0))
        print(f"paths up to {spread_us} us apart: {early} of {len(seen)} segments overtake another")


def main(lab: str, scenario: str) -> None:
    with tempfile.TemporaryDirectory() as folder:
        with subprocess.Popen([lab, "run", scenario, "--dir", folder + "/lab", "--engine", "udp"],
                              stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as run:
            assert run.stderr and any("packets/s" in line for line in run.stderr)
            balancer = subprocess.check_output(["pgrep", "-f", f"hover balancer .*{folder}"], text=True).split()[0]
            subprocess.run(["nsenter", "--net", "--target", balancer, sys.executable, __file__])
            run.terminate()


if __name__ == "__main__":
    if sys.argv[1:]:
        main(*sys.argv[1:])
    else:
        report(list(segments(5)))
