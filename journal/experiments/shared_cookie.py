#!/usr/bin/env python3
"""What do real TCP stacks do if two gates answer one SYN with the same cookie? See handshake/shared-cookie.md.

    unshare --net python3 shared_cookie.py linux PROGRAM...

A PROGRAM is one of tests/system/stacks. Build lwIP's against that library's source, with LWIP_TCP_TIMESTAMPS 1.
The clients' TCP is real. This script plays both gates and the balancers, and no packet leaves the namespace.
The second answer comes after the client's first message, and the first gate's reply to that is 7 s late.
"""
import collections
import fcntl
import itertools
import os
import select
import socket
import struct
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from typing import Any

from scapy.layers.inet import IP, TCP

CLIENT, SERVICE, PORT, CALLS = "100.64.0.8", "203.0.113.10", 5222, 20
STAMPS, REPLIES = (1_000_000, 2_000_000), (b"1111111111\n", b"2222")


def boot(stack: str) -> tuple[int, Callable[[], socket.socket], Callable[[], None]]:
    """Returns the link's descriptor, a function that dials, and one that cuts the power."""
    if stack == "linux":
        link = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(link, 0x400454CA, struct.pack("16sH22x", b"wan0", 0x1001))
        subprocess.run(f"ip address add {CLIENT} peer {SERVICE} dev wan0; ip link set wan0 up", shell=True, check=True)

        def dial_linux() -> socket.socket:
            call = socket.socket()
            call.setblocking(False)
            call.connect_ex((SERVICE, PORT))
            return call
        return link, dial_linux, lambda: os.close(link)
    near, far = socket.socketpair(type=socket.SOCK_SEQPACKET)
    name = tempfile.mkdtemp() + "/callers"
    listener = socket.create_server(name, family=socket.AF_UNIX)
    process = subprocess.Popen([stack, CLIENT, SERVICE, str(PORT)], stdin=far.fileno(), stdout=listener.fileno())

    def dial() -> socket.socket:
        call = socket.socket(socket.AF_UNIX)
        call.connect(name)
        return call
    return near.detach(), dial, process.kill


def trial(stack: str, shared: bool, rewrites: bool, greets: bool) -> None:
    link, dial, stop = boot(stack)
    calls = [dial() for _ in range(CALLS)]
    unsent = set(calls)
    got: dict[socket.socket, bytes] = collections.defaultdict(bytes)
    flows: dict[int, Any] = {}
    due: list[tuple[float, Any, int, str, bytes]] = []
    cookies = (5_000, 5_000 if shared else 900_000_000)

    def send(flow: Any, gate: int, flags: str, payload: bytes = b"") -> None:
        seq = cookies[gate] + (0 if "S" in flags else 1)
        ack = flow["isn"] + 1 + (0 if "S" in flags else flow["read"][gate])
        options = [("Timestamp", (STAMPS[gate] + (0 if "S" in flags else 16_384), flow["clock"]))]
        flow["has_second"] |= gate == 1
        os.write(link, bytes(IP(src=SERVICE, dst=CLIENT) / TCP(
            sport=PORT, dport=flow["port"], seq=seq, ack=ack % 2**32, flags=flags, window=60_000,
            options=options + [("MSS", 1400)] * ("S" in flags)) / payload))

    def take(segment: Any) -> None:
        clock, echo = dict(segment.options).get("Timestamp", (0, 0))
        if segment.flags.S:
            if segment.sport not in flows:
                flows[segment.sport] = dict(port=segment.sport, isn=segment.seq, clock=clock, read=[0, 0],
                                            open=[False, False], replied=[False, False], has_second=False)
                flow = flows[segment.sport]
                send(flow, 0, "SA")
                due.append((time.monotonic() + 0.5, flow, 1, "SA", b""))
            return
        flow = flows.get(segment.sport)
        if not flow or segment.flags.R:
            return
        flow["clock"] = clock
        # A rewritten echo needs a lookup. The flow has moved to a balancer that reaches only the second gate.
        gate = int(flow["has_second"]) if rewrites else int(echo >= STAMPS[1])
        if not flow["open"][gate] and segment.ack != cookies[gate] + 1:
            return
        flow["open"][gate] = True
        if segment.seq == (flow["isn"] + 1) % 2**32:
            flow["read"][gate] = max(flow["read"][gate], len(segment.payload))
        if (greets or flow["read"][gate]) and not flow["replied"][gate]:
            flow["replied"][gate] = True
            due.append((time.monotonic() + (0 if gate else 7), flow, gate, "PA", REPLIES[gate]))

    began = time.monotonic()
    while (now := time.monotonic()) < began + 9:
        speakers = unsent if not greets or now > began + 8 else set()
        readable, writable, _ = select.select([link, *calls], speakers, [], 0.02)
        for call in writable:
            call.send(b"hello\n")
            unsent.remove(call)
        for one in readable:
            if one != link:
                got[one] += one.recv(100)
            elif (raw := os.read(link, 2000))[0] >> 4 == 4 and raw[9] == 6:
                take(IP(raw)[TCP])
        for item in [item for item in due if item[0] <= now]:
            due.remove(item)
            send(*item[1:])
    stop()
    print(f"{os.path.basename(stack):8} shared={shared:d} rewrites={rewrites:d} greets={greets:d}: of {len(flows)},",
          f"{sum(all(f['open']) for f in flows.values())} opened twice,",
          f"{sum(all(f['read']) for f in flows.values())} were read twice,",
          f"{sum(b'1' in text and b'2' in text for text in got.values())} got mixed bytes,",
          f"{sum(text == REPLIES[0] for text in got.values())} were served", flush=True)


for stack in sys.argv[1:]:
    for case in [(False, False, False), *itertools.product([True], (False, True), (False, True))]:
        if os.fork() == 0:
            trial(stack, *case)
            os._exit(0)
        os.wait()
