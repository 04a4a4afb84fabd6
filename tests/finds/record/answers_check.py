#!/usr/bin/python3
"""Counts the SYNs that get two answers when one fault meets one change.

    answers_check.py SEED ROUNDS [flags of `hover-lab up`]

400 scripted phones a second dial with a round trip of 2.9 s. So each sends its SYN once a second until that long after
its first answer, and any other answer would mislead a NAT. Each round draws a fault and a change, which come within
1.5 s of each other. Exits with 1 if a phone was answered twice. Run it as root.
"""

import heapq
import random
import select
import socket
import struct
import sys
import tempfile
import threading
import time
from pathlib import Path

TESTS = Path(__file__).resolve().parents[2]
sys.path[:0] = [str(TESTS / "system"), str(TESTS / "finds/kits")]

from balancer_kit import wired  # noqa: E402

RATE, ROUND_TRIP_S, ROUND_S, BACKENDS = 400, 2.9, 10, 5
SYN, RST, ACK = 2, 4, 16
FAULTS = ["rehash", "kill gate:G for_s=2", "pause gate:G for_s=3", "kill backend:G for_s=3",
          "partition backend:G from=balancer:0-2 for_s=3", "partition backend:G from=balancer:0-2 one_way=true for_s=3",
          "partition backend:G from=balancer:B for_s=3", "partition balancer:B from=router for_s=2",
          "partition balancer:B from=control:0-2 for_s=4", "crash balancer:B for_s=1", "kill balancer:B for_s=1",
          "stop balancer:B for_s=1", "pause balancer:B for_s=2", "kill control:leader for_s=3",
          "flood kind=syn flows=100000 for_s=4"]


def checksum(data):
    return struct.pack("!H", 0xffff - (int.from_bytes(data, "big") % 0xffff or 0xffff))


class Phones(threading.Thread):
    def __init__(self, fleet):
        super().__init__(daemon=True)
        fleet.lab.exec("phone", "nft", "add rule inet puppets in tcp dport 2000-2999 drop")
        [self.link] = fleet.sockets("phone", 1, socket.AF_PACKET, socket.SOCK_DGRAM, 0)
        self.tap, self.service, self.port = fleet.new_tap("phone"), socket.inet_aton(fleet.services[False]), fleet.port
        self.is_over = False
        self.answers, self.twice, self.dialled, self.longest_s = {}, [], 0, 0.0

    def send(self, phone, flags, ack=0):
        address, port, isn = phone
        tcp = struct.pack("!HHIIBBH", port, self.port, isn + (flags != SYN), ack, 0x50, flags, 65535)
        tcp += checksum(address + self.service + struct.pack("!HH", 6, 20) + tcp) + bytes(2)
        ip = struct.pack("!BBHHHBB", 0x45, 0, 40, 0, 0, 64, 6)
        self.link.sendto(ip + checksum(ip + address + self.service) + address + self.service + tcp, ("wan0", 0x800))

    def hear(self, packet):
        if packet[0] == 0x45 and packet[9] == 6 and packet[33] == SYN | ACK:
            port, cookie, ack = struct.unpack_from("!HII", packet, 22)
            if (phone := (packet[16:20], port, ack - 1)) in self.answers:
                self.answers[phone].setdefault(cookie, time.monotonic())

    def step(self, phone, began):
        """Returns when it next acts, or nothing once it has finished."""
        now, answers = time.monotonic(), self.answers[phone]
        connects_at = min(answers.values(), default=now) + ROUND_TRIP_S
        if now < connects_at:
            self.send(phone, SYN)
            return min(now + 1.01, connects_at + 0.001)
        self.longest_s = max(self.longest_s, min(answers.values()) - began)
        if len(self.answers.pop(phone)) > 1:
            self.twice.append([began, *answers.values()])
        self.send(phone, ACK, (next(iter(answers)) + 1) % 2**32)
        self.send(phone, RST)

    def run(self):
        due, start = [], time.monotonic()
        while not self.is_over:
            while select.select([self.tap], [], [], 0.001)[0]:
                self.hear(self.tap.recv(100))
            while start + self.dialled / RATE < (now := time.monotonic()):
                host, port = divmod(self.dialled, 1000)
                phone = bytes([100, 64, 1, host % 250]), 2000 + port, random.getrandbits(31)
                self.answers[phone] = {}
                self.dialled += 1
                heapq.heappush(due, (now, now, phone))
            while due and due[0][0] <= now:
                _, began, phone = heapq.heappop(due)
                if again_at := self.step(phone, began):
                    heapq.heappush(due, (again_at, began, phone))


def draw_change(draw, backend):
    """The command, and the one that undoes it."""
    address, plain = f"10.128.0.{backend + 1}", "--weight 1 --max-connections 0 --pool default"
    return draw.choice([
        (f"backend drain {address}", f"backend undrain {address}"),
        (f"backend undrain {address}", f"backend drain {address}"),
        (f"backend remove --force {address}", f"backend add {address} {plain}"),
        (f"backend add {address} --weight 5", f"backend add {address} {plain}"),
        (f"backend add {address} --max-connections 5", f"backend add {address} {plain}"),
        (f"backend add {address} --pool canary", f"backend add {address} {plain}"),
        ("service split default default=50 canary=50", "service split default default=90 canary=10"),
        ("settings --balance connections", "settings --balance weight")])


def main(seed, rounds, *flags):
    draw = random.Random(seed)
    with tempfile.TemporaryDirectory() as folder, wired(Path(folder) / "lab", *flags, backends=BACKENDS) as fleet:
        def hover(command):
            fleet.lab.exec("operator", "hover", *command.split(), check=False)

        hover(f"backend add 10.128.0.{BACKENDS} --pool canary")
        hover("service split default default=90 canary=10")
        phones = Phones(fleet)
        phones.start()
        for _ in range(int(rounds)):
            backend = draw.randrange(BACKENDS - 1)
            struck = backend if draw.random() < 0.5 else draw.randrange(BACKENDS)
            fault = draw.choice(FAULTS).replace("G", str(struck)).replace("B", str(draw.randrange(3)))
            change, undo = draw_change(draw, backend)
            if "undrain" in change:
                hover(undo)
                undo = change
            time.sleep(4)
            began, before = time.monotonic(), len(phones.twice)
            acts = [threading.Timer(fault_at := draw.uniform(0, 1.5), fleet.lab.do, fault.split()),
                    threading.Timer(change_at := draw.uniform(0, 1.5), hover, [change])]
            for act in acts:
                act.start()
            time.sleep(ROUND_S)
            twice = [[round(at - began, 2) for at in times] for times in phones.twice[before:]]
            print(f"{len(twice):4} twice; {fault_at:.2f} s {fault}; {change_at:.2f} s {change}", *twice[:3], flush=True)
            hover(undo)
        phones.is_over = True
        phones.join()
        print(f"{len(phones.twice)} of {phones.dialled} were answered twice. The longest wait was "
              f"{phones.longest_s:.1f} s.")
        return bool(phones.twice)


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
