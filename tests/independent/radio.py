"""The phones' link: loses packets, records each that it lost, and watches the timestamps that arrive.

Usage: radio FOLDER LOSS. A line on standard input ends the random loss. Its end ends the program.
"""

import fcntl
import os
import selectors
import socket
import struct
import subprocess
import sys

from . import capture
from .diary import Diary, now
from .machine import watch_router
from .tap import RST, SYN, arrivals, segment_of, timestamps_in

# A socket with the first mark loses all that it sends but its SYN. With the second its bare ACKs have no timestamp.
MUTE, BARE = 1, 2
TUNSETIFF, IP_PACKETS = 0x400454CA, 0x1001
REORDERING_S = 1

# A packet is sent to another device and not dropped, since TCP is told of a drop on its own host.
RULES = f"""
table netdev radio {{
  chain loss {{ }}
  chain up {{
    type filter hook egress device wan0 priority 0
    meta mark {MUTE} tcp flags & syn == 0 fwd to lost
    jump loss
  }}
  chain down {{ type filter hook ingress device wan0 priority 0; jump loss; }}
}}
table inet radio {{
  chain bare {{
    type filter hook output priority 0
    meta mark {BARE} tcp flags == ack meta length {{ 52, 72 }} reset tcp option timestamp
  }}
}}
"""


def nft(text):
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


class Radio:
    """One node's link."""

    def __init__(self, folder, loss):
        self.diary = Diary(f"{folder}/{os.environ['HOVER_NODE']}+radio.jsonl")
        self.newest = {}
        self.sink = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(self.sink, TUNSETIFF, struct.pack("16sH22x", b"lost", IP_PACKETS))
        subprocess.run("ip link set lost txqueuelen 30000 up".split(), check=True)
        nft(RULES)
        if loss:
            nft(f"add rule netdev radio loss numgen random mod 10000 < {round(loss * 10000)} fwd to lost")
        self.tap = arrivals()
        watch_router(folder, os.environ["HOVER_NODE"])
        for place, device in (("phone", "wan0"), ("lost", "lost")):
            capture.start(folder, f"{place}@{os.environ['HOVER_NODE']}", capture.DEVICE, socket.if_nametoindex(device))

    def note_loss(self):
        packet = os.read(self.sink, 1 << 16)
        if segment := segment_of(packet) or segment_of(packet, to_phone=True):
            self.diary.write("lost", segment.phone)

    def note_arrival(self):
        segment = segment_of(self.tap.recv(160), to_phone=True)
        if segment and not segment.flags & (SYN | RST) and (stamps := timestamps_in(segment.options)):
            # Two backends that both had the SYN may both send to a phone, and their sequence numbers differ.
            sender, value = (segment.phone, segment.sequence >> 22), stamps[0]
            newest, since = self.newest.setdefault(sender, (value, now()))
            if 0 < (value - newest) % 2**32 < 2**31:
                self.newest[sender] = value, now()
            elif value != newest and now() - since > REORDERING_S:
                self.diary.write("backwards", segment.phone, newest, value)

    def read_order(self):
        if not sys.stdin.readline():
            self.diary.flush()
            sys.exit()
        nft("flush chain netdev radio loss")
        self.diary.write("final")

    def run(self):
        selector = selectors.DefaultSelector()
        for source, act in ((self.sink, self.note_loss), (self.tap, self.note_arrival), (sys.stdin, self.read_order)):
            selector.register(source, selectors.EVENT_READ, act)
        print("ready", flush=True)
        while True:
            for key, _ in selector.select():
                key.data()
            self.diary.flush()


if __name__ == "__main__":
    Radio(sys.argv[1], float(sys.argv[2])).run()
