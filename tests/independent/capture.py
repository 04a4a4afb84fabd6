"""Keeps the headers of every packet that passes a place, for trace.py to read. Usage, on a router: capture FOLDER

A file is a run of the kernel's own TPACKET_V2 frames, so nothing is parsed during a trial.
"""

import ctypes
import mmap
import socket
import struct
import sys
import threading
import time
from pathlib import Path

from .machine import watch_router
from .tap import EVERY_PROTOCOL, SOL_PACKET

PACKET_RX_RING, PACKET_VERSION, TPACKET_V2, SO_ATTACH_FILTER = 5, 10, 1, 26
FILLED, LOSING = 1, 4  # Bits of a frame's status. The second says that the ring has been full.
FRAME, PACKET_OFFSET = 224, 80  # A frame has room for a tunnel, IPv6 and TCP with all its options.
FRAMES, FRAMES_PER_BLOCK = 1 << 16, 128

# Classic BPF instructions, each of which loads one fact about a packet.
DEVICE, SOURCE_NETWORK = (0x20, 0xFFFFF008), (0x28, 13)
ROUTERS = 8  # The middle bytes of 10.0.8.x.


def attach(tap, instructions):
    program = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *each) for each in instructions))
    tap.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", len(instructions), ctypes.addressof(program)))


def keep_only(tap, fact, value):
    attach(tap, [(fact[0], 0, 0, fact[1]), (0x15, 0, 1, value), (0x06, 0, 0, FRAME), (0x06, 0, 0, 0)])


def frame(wall_time, packet):
    """A packet that was seen some other way, as the kernel would have captured it."""
    return struct.pack(f"16xII{PACKET_OFFSET - 24}x{FRAME - PACKET_OFFSET}s", int(wall_time), int(wall_time % 1 * 1e9),
                       packet)


def copy_frames(ring, file):
    statuses, first = memoryview(ring).cast("I")[::FRAME // 4], 0
    while True:
        last = first
        while last < FRAMES and statuses[last] & FILLED:
            last += 1
        file.write(ring[first * FRAME:last * FRAME])
        for index in range(first, last):
            statuses[index] = 0
        first = last % FRAMES
        time.sleep(0.02)


def start(folder, place, *only):
    """Captures in a thread until the program ends. `only` is a fact and the value that it must have."""
    with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(EVERY_PROTOCOL)) as tap:
        if only:
            keep_only(tap, *only)
        tap.setsockopt(SOL_PACKET, PACKET_VERSION, TPACKET_V2)
        tap.setsockopt(SOL_PACKET, PACKET_RX_RING,
                       struct.pack("4I", FRAME * FRAMES_PER_BLOCK, FRAMES // FRAMES_PER_BLOCK, FRAME, FRAMES))
        ring = mmap.mmap(tap.fileno(), FRAME * FRAMES)
    file = Path(folder, f"{place}.frames").open("wb", buffering=0)
    threading.Thread(target=copy_frames, args=(ring, file), daemon=True).start()


if __name__ == "__main__":
    start(sys.argv[1], "router", SOURCE_NETWORK, ROUTERS)
    watch_router(sys.argv[1], "router")
    print("ready", flush=True)
    sys.stdin.read()
