"""Can anything make a Linux client repeat its message sooner after a cut? See journal/bugs/backoff_lengthens_a_cut.md.

    unshare --net python3 journal/experiments/tcp_prompts.py none|acks|window|icmp

A scripted server behind a tun device ignores the client for 7.5 s. It then prompts it, or with `icmp` it has answered
each lost segment with "host unreachable". The result is the time from the end of the cut to the client's next try."""

import fcntl
import os
import select
import socket
import struct
import subprocess
import sys
import time
from typing import Any

from scapy.layers.inet import ICMP, IP, TCP

CUT_S, CLIENT, SERVER = 7.5, "192.0.2.1", "192.0.2.2"
prompt = sys.argv[1]
assert [name for _, name in socket.if_nameindex() if name.startswith("e")] == [], "give it a namespace of its own"
tun = os.open("/dev/net/tun", os.O_RDWR)
fcntl.ioctl(tun, 0x400454ca, struct.pack("16sH", b"cut0", 0x1001))  # TUNSETIFF, with IFF_TUN and IFF_NO_PI.
subprocess.run(f"ip address add {CLIENT}/24 dev cut0; ip link set cut0 up", shell=True, check=True)


def segments(until: float) -> Any:
    while select.select([tun], [], [], max(until - time.monotonic(), 0))[0]:
        if (raw := os.read(tun, 2000))[0] >> 4 == 4 and TCP in IP(raw):
            yield IP(raw)


def answer(seq: int, flags: str = "A", window: int = 30000, **more: Any) -> None:
    header = TCP(sport=5222, dport=syn.sport, seq=seq, ack=syn.seq + 1, flags=flags, window=window, **more)
    os.write(tun, bytes(IP(src=SERVER, dst=CLIENT) / header))


client = socket.socket()
client.setblocking(False)
client.connect_ex((SERVER, 5222))
syn = next(segments(time.monotonic() + 1))[TCP]
answer(0, "SA", options=[("SAckOK", b"")])
select.select([], [client], [], 1)
client.send(b"hello")
end, tries = time.monotonic() + CUT_S, 0
for lost in segments(end):
    tries += bool(lost[TCP].payload)
    if prompt == "icmp" and lost[TCP].payload:
        os.write(tun, bytes(IP(src=SERVER, dst=CLIENT) / ICMP(type=3, code=1) / bytes(lost)[:28]))
for window in {"acks": [30000] * 4, "window": [0, 30000]}.get(prompt, []):
    answer(1, window=window)
next(one for one in segments(end + 20) if one[TCP].payload)
print(f"{prompt}: {tries} tries in the cut, and the next {time.monotonic() - end:.2f} s after it")
