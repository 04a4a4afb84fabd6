#!/usr/bin/python3
"""Records what phones, servers and an operator send and get back in a fleet of several services while nodes fail, and
checks the record against the promises.

    services_check.py HOVER_LAB SEED SECONDS [--keep DIR] [--net clean|lossy|messy|wild] [--without A,B] [flags of `up`]
                      [--upgrade-from OLD_HOVER]
    services_check.py judge DIR        checks a kept record again
    services_check.py doctor DIR       alters a kept record in several ways, and shows that the checker sees each

Exits with 0 if every promise held, 1 if one broke, and 2 with no verdict. The last line is a summary. Run it as root.
A removed service frees its address only after a minute, so give it 100 s or more.

Six services share addresses, ports, pools and hosts. The operator splits them, drops ports, removes them, calls that
off, gives a gone service's address to another, moves backends between pools, drains and removes backends and zones,
sets caps, blocks phones, rebalances and applies whole lists. Half of the backends have a stateful firewall. Some phones
are behind a Linux NAT, with round trips of up to 2.7 s, and the backends call the services too.

The seed draws which parts are left out. --without names them: faults, reboots, floods, caps, firewalls, blocks,
balancing, late-calloffs, forced, nat, callers, recoveries (several controllers lose their disks at once), eviction
(which one host deserves, once) and overlaps. Without overlaps, one fault and one change come together every 9 s.
With --upgrade-from, the fleet begins on that program, and its nodes are upgraded one at a time before the faults.
--sabotage reset|pool|address does one wrong thing to the running fleet, and keeps that out of the record.

A breach that matches a known issue has "known" in its name, and is a breach all the same. What follows a comma in a
name is a circumstance, and excuses nothing. But the NAT itself can stall a call on a reused port: if a RST for the last
connection passes between the new SYN and its answer, it drops the phone's packets until its entry times out.
"""

import asyncio
import atexit
import bisect
import collections
import contextlib
import copy
import ctypes
import errno
import fcntl
import hashlib
import http.client
import ipaddress
import itertools
import json
import math
import os
import random
import re
import shutil
import signal
import socket
import ssl
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.parse
from pathlib import Path

BALANCERS, BACKENDS = 3, 8
NODES = [f"backend:{index}" for index in range(BACKENDS)]
POOLS = ["default", "red", "green"]
ANCHORS, ROVERS = NODES[:3], NODES[3:]  # Each pool has one backend that is never drained or moved.
ZONES = dict(zip(NODES, ["a", "b", "c", "east", "east", "west", "west", "north"]))
PORTS = [5222, 443, 1883, 993]
V4, V6 = "203.0.113.", "2001:db8:5::"
# A site is a pair of addresses and the ports that a service may have there. Once that has gone, another may move in.
SITES = {"default": (V4 + "10", V6 + "10", [5222, 443]), "media": (V4 + "11", V6 + "11", [5222, 443]),
         "push": (V4 + "10", V6 + "10", [1883, 993]), "mail": (V4 + "11", V6 + "12", [993]),
         "four": (V4 + "13", None, [5222]), "six": (None, V6 + "13", [5222, 443])}
PHONES = 168  # In each of the two namespaces.
BEHIND_NAT, ROUND_TRIPS_S = range(512, 812), [0.05, 0.4, 1.2, 2.2, 2.7]  # More phones in each.
CALLERS, BEAT_S, REBALANCE_RATE, REBALANCE_STOPS_S = range(1000, 1014, 2), 9, 10, 5
HABITS = ["long", "chat", "silent", "reuse", "short", "twin", "idle"]
SETTLE_S, LAST_WORD_S, SHARE_S = 10, 16, 4  # After the faults: calm, every phone's last question, a burst of calls.
CONNECT_S, KNOCK_S, GREETING_S, STALL_S, SPREADS_S, CLOSING_S = 16, 2.5, 30, 15, 3, 60
TCP_REPAIR, TCP_REPAIR_QUEUE, TCP_QUEUE_SEQ = 19, 20, 21
SO_ATTACH_FILTER, ETH_P_ALL, INNER_AT = 26, 3, 54
TUNSETIFF, BARE_TUN, CLONE_NEWNET = 0x400454ca, 0x1001, 0x40000000
LOAD_WORD, LOAD_HALF, LOAD_BYTE, LOAD_LENGTH, EQUALS, EXCEEDS = 0x20, 0x28, 0x30, 0x80, 0x15, 0x25
DIRECTION_AT, RANDOM_AT = 0xfffff004, 0xfffff038
CONTROLS, DEATHS, NEVER = {"control:0", "control:1", "control:2"}, ["kill", "crash", "stop"], math.inf
FIREWALL = """table inet host { chain input { type filter hook input priority 0; policy drop;
  ct state established,related accept; ct state invalid drop; iif lo accept; ip saddr 10.0.0.0/8 accept;
  tcp dport { 5222, 443, 1883, 993 } accept; }; }"""
NAT = """table inet nat {
  chain own { type filter hook output priority raw; notrack; }
  chain out { type nat hook postrouting priority srcnat;
    snat ip prefix to ip saddr map { 10.64.0.0/16 : 100.64.0.0/16, 10.128.0.0/24 : 100.64.6.0/24 };
    snat ip6 prefix to ip6 saddr map { fd00::/96 : 2001:db8:1::/96 }; }
  chain through { type filter hook forward priority 0; ct state invalid drop; }
  chain in { type filter hook input priority 0; ip daddr & 0.0.4.0 != 0 drop; ip6 daddr & ::400 != :: drop; }; }"""
# A phone asks again every few seconds at least, so that its silence is never its own backoff.
PATIENCE = "sysctl -qe net.ipv4.tcp_rto_max_ms=%d net.ipv4.tcp_retries2=200 net.ipv4.tcp_syn_retries=60 " \
           "net.ipv4.tcp_max_tw_buckets=0"
LAUNCHER = """#!/bin/sh
[ "$1" != gate ] || set -- "$@" --ready-check http://127.0.0.1:8080/
exec %s "$@"
"""
now = time.monotonic


class Log:
    """One write for each entry, so that a process that is killed has left all that it did."""

    def __init__(self, folder, name):
        self.fd = os.open(Path(folder) / f"{name}.jsonl", os.O_WRONLY | os.O_CREAT | os.O_APPEND)

    def __call__(self, what, **fields):
        os.write(self.fd, json.dumps({"t": now(), "e": what, **fields}).encode() + b"\n")


def message(call, number, size, order="echo"):
    filler = hashlib.sha256(f"{call} {number}".encode()).hexdigest()
    return f"@{call} {number} {order} {(filler * (size // 64 + 1))[:size]}"


def answer_to(text):
    return text * 600 if text.split()[2] == "big" else text


def is_greeted(port):
    return port % 4 == 0


def address_of(node):
    return f"10.128.0.{int(node.split(':')[1]) + 1}"


def gate_of(node):
    return node.replace("backend", "gate")


def phone_address(stamped, index):
    ipv4 = ipaddress.ip_address("100.64.2.0" if stamped else "100.64.18.0") + index
    return str(ipaddress.ip_address(f"2001:db8:1::{ipv4}") if index % 2 else ipv4)


def round_trip_of(index):
    return ROUND_TRIPS_S[index % len(ROUND_TRIPS_S)] if index in BEHIND_NAT else 0


def plan_of(folder):
    return json.loads((Path(folder) / "plan.json").read_text())


def publish(folder, name, value):
    (Path(folder) / f"{name}.new").write_text(json.dumps(value))
    (Path(folder) / f"{name}.new").replace(Path(folder) / f"{name}.json")


def await_beat(draw):
    """The operator and the faults each wait for this, and so come within 3 s of each other."""
    time.sleep(BEAT_S - now() % BEAT_S + draw.uniform(0, 3))


# ---- A backend's server, and a tap on its link ----

def filtered_link(device, direction, *tests):
    """Sees the packets of one direction that pass each test: a classic BPF load, a comparison and its value."""
    tests = [(LOAD_WORD, DIRECTION_AT, EQUALS, direction), *tests]
    code = [step for index, (load, at, compare, value) in enumerate(tests)
            for step in ((load, 0, 0, at), (compare, 0, 2 * (len(tests) - index) - 1, value))]
    code += [(6, 0, 0, 2000), (6, 0, 0, 0)]
    program = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in code))
    link = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, 0)
    link.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", len(code), ctypes.addressof(program)))
    link.bind((device, ETH_P_ALL))
    return link


def tap(log, node):
    """Notes each call whose bytes come to this host, whatever its gate then does with them."""
    link, seen = filtered_link("eth0", socket.PACKET_HOST, (LOAD_LENGTH, 0, EXCEEDS, 190)), {}
    while True:
        if found := re.search(rb"@([a-z]\d+\.\d+) \d+ ", frame := link.recv(256)):
            if now() - seen.get(found[1], -NEVER) > 1:
                seen[found[1]] = now()
                log("seen", node=node, call=found[1].decode(), headers=frame[:found.start()].hex())


def tap_syns(log, node, ipv6):
    """Notes the real phones' SYNs, which is all that shows where a phone is that no server has accepted."""
    source, size, tcp = (INNER_AT + 8, 16, INNER_AT + 40) if ipv6 else (INNER_AT + 12, 4, INNER_AT + 20)
    link = filtered_link("eth0", socket.PACKET_HOST, (LOAD_BYTE, tcp + 13, EQUALS, 2),
                         (LOAD_HALF, source + size - 4, EQUALS, 0x6440))
    while True:
        frame = link.recv(256)
        ends = [str(ipaddress.ip_address(frame[at:at + size])) for at in (source, source + size)]
        port, to_port = struct.unpack("!HH", frame[tcp:tcp + 4])
        log("syn", node=node, address=ends[0], port=port, to=ends[1], to_port=to_port)


async def serve(folder):
    node = os.environ["HOVER_NODE"]
    boot = f"{node}/{os.urandom(3).hex()}"
    log = Log(folder, "server-" + boot.replace("/", "-"))
    if node in plan_of(folder)["firewalls"]:
        subprocess.run(["nft", FIREWALL], check=True)
    if os.fork() == 0:  # A dying server's listener outlives its threads, so the SYN taps last until the host is off.
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
        threading.Thread(target=tap_syns, args=(log, node, True), daemon=True).start()
        threading.Thread(target=tap, args=(log, node), daemon=True).start()
        tap_syns(log, node, False)
    accepted = 0

    async def talk(reader, writer):
        nonlocal accepted
        accepted += 1
        name = f"{boot}/{accepted}"
        address, port = (writer.get_extra_info("peername") or ("", 1))[:2]
        to, to_port = writer.get_extra_info("sockname")[:2]
        log("accept", socket=name, address=address.removeprefix("::ffff:"), port=port,
            to=to.removeprefix("::ffff:"), to_port=to_port)
        how = "eof"
        try:
            if is_greeted(port):
                writer.write(f"{name} welcome\n".encode())
            while (line := await reader.readline()).endswith(b"\n"):
                text = line.decode(errors="replace").rstrip("\n")
                found = re.match(r"@(\S+) (\d+) (\w+) (.*)", text)
                if not found or text != message(found[1], found[2], len(found[4]), found[3]):
                    log("garbage", socket=name, text=text[:80])
                    continue
                log("read", socket=name, call=found[1], n=int(found[2]))
                writer.write(f"{name} {answer_to(text)}\n".encode())
                if found[3] == "bye":
                    how = "bye"
                    break
        except OSError as error:
            how = errno.errorcode.get(error.errno, "error")
        log("gone", socket=name, how=how)
        writer.close()

    async def tell_load(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError, EOFError):
            await reader.readuntil(b"\r\n\r\n")
            writer.write(b"HTTP/1.0 200 OK\r\nContent-Length: 6\r\n\r\nload=%d" % (1 + NODES.index(node) % 4))

    await asyncio.start_server(tell_load, "127.0.0.1", 8080)
    for port in PORTS:  # On every address, so that only the fleet keeps the services apart.
        listener = socket.socket(socket.AF_INET6)
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        listener.bind(("::", port))
        await asyncio.start_server(talk, sock=listener, backlog=1024, limit=1 << 20)
    while "faults_end" not in plan_of(folder):
        await asyncio.sleep(0.2)
    if "callers" not in plan_of(folder)["without"]:
        await phones(folder, "callers")
    await asyncio.Event().wait()


# ---- Phones ----

class Call:
    def __init__(self, log, name, address, port, door, isn=None):
        self.log, self.name, self.address, self.port, self.door = log, name, address, port, tuple(door)
        self.socket = socket.socket(socket.AF_INET6 if ":" in address else socket.AF_INET)
        self.socket.setblocking(False)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if isn is not None:  # Behind a NAT, the next phone on a port has nothing to do with the last.
            for option, value in (TCP_REPAIR, 1), (TCP_REPAIR_QUEUE, 2), (TCP_QUEUE_SEQ, isn), (TCP_REPAIR, 0):
                self.socket.setsockopt(socket.IPPROTO_TCP, option, struct.pack("I", value))
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self.loop = asyncio.get_running_loop()
        self.buffer, self.sent, self.source, self.round_trip_s, self.caller = b"", 0, address, 0, None

    def keep_alive(self):
        for option, value in (socket.TCP_KEEPIDLE, 2), (socket.TCP_KEEPINTVL, 2), (socket.TCP_KEEPCNT, 127):
            self.socket.setsockopt(socket.IPPROTO_TCP, option, value)
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)

    async def dial(self, habit, patience):
        self.socket.bind((self.source, self.port))
        self.log("dial", call=self.name, address=self.address, port=self.port, to=self.door[0], to_port=self.door[1],
                 habit=habit, round_trip_s=self.round_trip_s, caller=self.caller)
        await asyncio.wait_for(self.loop.sock_connect(self.socket, self.door), patience)
        self.log("connected", call=self.name)

    async def line(self):
        while b"\n" not in self.buffer:
            await self.fill()
        line, self.buffer = self.buffer.split(b"\n", 1)
        return line.decode(errors="replace").partition(" ")[::2]

    async def fill(self):
        """A timeout can cancel the wait, but can lose neither bytes nor an error that were read."""
        ready = self.loop.create_future()
        self.loop.add_reader(self.socket.fileno(), lambda: ready.done() or ready.set_result(None))
        try:
            await ready
        finally:
            self.loop.remove_reader(self.socket.fileno())
        with contextlib.suppress(BlockingIOError):
            if not (data := self.socket.recv(65536)):
                raise EOFError
            self.buffer += data

    async def greeting(self):
        server, text = await self.line()
        self.log("greeted", call=self.name, socket=server, right=text == "welcome" and is_greeted(self.port))

    async def ask(self, size, order="echo", count=1):
        texts = [message(self.name, self.sent + index, size, order) for index in range(count)]
        for text in texts:
            self.log("sent", call=self.name, n=self.sent,
                     **({"is_large": True} if len(answer_to(text)) > 50_000 else {}))
            self.sent += 1
            await self.loop.sock_sendall(self.socket, text.encode() + b"\n")
        for text in texts:
            server, answer = await self.line()
            if answer == "welcome" and is_greeted(self.port) and self.sent == count:
                server, answer = await self.line()
            self.log("got", call=self.name, socket=server, n=int(text.split()[1]), right=answer == answer_to(text))

    async def idle(self, seconds):
        with contextlib.suppress(asyncio.TimeoutError):
            await asyncio.wait_for(self.greeting(), max(seconds, 0.001))

    async def leave(self, how):
        if how == "bye":
            await self.ask(130, "bye")
        self.log("leaving", call=self.name, how=how)
        if how == "abort":
            self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        elif how in ("close", "bye"):
            self.socket.shutdown(socket.SHUT_WR)
            await asyncio.wait_for(self.loop.sock_recv(self.socket, 100), 3)
            await asyncio.sleep(0.05)

    def close(self):
        """Unless it aborts, the kernel forgets what is left of it, and tells nobody."""
        if self.socket.getsockopt(socket.SOL_SOCKET, socket.SO_LINGER) == 0:
            self.socket.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)
        self.socket.close()


async def live(call, draw, habit, last_at, patience):
    if draw.random() < 0.3 and habit != "idle":
        call.keep_alive()
    await call.dial(habit, patience)
    if is_greeted(call.port) and habit != "burst":
        try:
            await asyncio.wait_for(call.greeting(), max(0.1, min(GREETING_S, last_at - now())))
        except asyncio.TimeoutError:
            call.log("ungreeted", call=call.name)
    if habit == "silent":
        await call.idle(min(draw.uniform(2, 25), last_at - now()))
    lifetimes = {"short": 0, "burst": 0, "reuse": draw.expovariate(1) * draw.randrange(2), "long": NEVER, "idle": NEVER}
    until = now() + lifetimes.get(habit, draw.expovariate(1 / 15))
    orders = ["echo"] if habit in ("burst", "idle") or call.round_trip_s else ["echo"] * 49 + ["big"]
    pause = draw.choice([0.2, 0.7, 0.7, 1.5, 3]) if habit != "silent" else 6
    await call.ask(draw.randint(130, 400), draw.choice(orders), count=draw.choice([1, 1, 2]))
    while now() < min(until, last_at):
        await call.idle(min(NEVER if habit == "idle" else draw.expovariate(1 / pause), last_at - now()))
        if draw.random() < 0.02 and not call.round_trip_s:
            await call.ask(draw.choice([5_000, 30_000, 300_000]))
        else:
            await call.ask(draw.randint(130, 400), draw.choice(orders))
    await call.leave(draw.choice(["close", "bye", "abort"] + ["vanish"] * (habit == "reuse")))


def repeat_packets(until, one_in, late_s):
    """The network delivers some packets again, late."""
    link = filtered_link("wan0", socket.PACKET_OUTGOING, (LOAD_WORD, RANDOM_AT, EXCEEDS, 2**32 - 2**32 // one_in))
    loop = asyncio.get_running_loop()

    def repeat():
        packet = link.recv(2000)
        if now() > until:
            loop.remove_reader(link)
        loop.call_later(random.uniform(0, late_s), link.sendto, packet,
                        ("wan0", 0x800 if packet[0] >> 4 == 4 else 0x86dd))

    loop.add_reader(link, repeat)


def go_behind_nat(log, stamped):
    """Moves this process to a namespace behind its node's NAT. A child carries the packets, slowly."""
    def make_radio(script):
        device = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", b"radio0", BARE_TUN))
        subprocess.run(["sh", "-ec", f"ip link set lo up; ip link set radio0 txqueuelen 9999 up; {script}"], check=True)
        return device

    nat = make_radio("ip route add 10.64.0.0/16 dev radio0; ip route add fd00::/96 dev radio0")
    assert ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0
    handset = make_radio("ip route add local 10.64.0.0/16 dev lo; ip route add local fd00::/96 dev lo; "
                         f"ip route add default dev radio0; ip -6 route add default dev radio0; {PATIENCE % 5000} "
                         f"net.ipv6.ip_nonlocal_bind=1 net.ipv4.tcp_timestamps={stamped:d} "
                         "net.ipv4.tcp_no_metrics_save=1")
    if child := os.fork():
        return atexit.register(os.kill, child, signal.SIGKILL)
    loop, answers = asyncio.new_event_loop(), {}

    def carry(source, sink):
        packet = os.read(source, 2000)
        size, tcp = (4, 20) if packet[0] >> 4 == 4 else (16, 40)
        end = tcp - size * (source == handset)  # Of the phone's address.
        index = int.from_bytes(packet[end - 2:end], "big") % 4096 - 512
        loop.call_later(round_trip_of(index) / 2, os.write, sink, packet)
        if source == nat and len(packet) >= tcp + 20 and packet[tcp + 13] & 0x12 == 0x12:
            port, seq = struct.unpack_from("!HI", packet, tcp + 2)
            if answers.setdefault(packet[tcp - 2 * size:tcp + 4] + packet[tcp + 8:tcp + 12], seq) != seq:
                log("second answer", address=phone_address(stamped, index), port=port)

    loop.add_reader(nat, carry, nat, handset)
    loop.add_reader(handset, carry, handset, nat)
    loop.run_forever()


async def phones(folder, group="plain"):
    plan, node = plan_of(folder), os.environ["HOVER_NODE"]
    stamped, caller = node == "phone", node if group == "callers" else None
    kind = f"b{NODES.index(node)}{time.monotonic_ns() // 10**8}" if caller else "t" if stamped else "n"
    seed, last_at = plan["seed"], plan["faults_end"] + SETTLE_S
    log, hints = Log(folder, "phones-" + kind), {"at": -NEVER}
    every_door = [[address, port] for *addresses, ports in SITES.values() for address in addresses if address
                  for port in PORTS]
    if plan["net"] in ("messy", "wild") and group == "plain":
        repeat_packets(plan["faults_end"], *{"messy": (20, 1.5), "wild": (6, 6)}[plan["net"]])

    def doors_for(index, any_door=False):
        """Those that the operator last said were open, as a phone learns from DNS. It may be out of date."""
        if now() - hints["at"] > 1:
            hints.update(at=now(), doors=json.loads((Path(folder) / "doors.json").read_text()))
        return [door for door in (every_door if any_door else hints["doors"]) if (":" in door[0]) == index % 2]

    async def one(index, serial, draw, habit, port, door, isn=None, give_up_at=last_at + LAST_WORD_S):
        call = Call(log, f"{kind}{index}.{serial}", phone_address(stamped, index), port, door, isn)
        if group == "nat":
            call.source = call.address.replace("100.", "10.", 1).replace("2001:db8:1:", "fd00:")
            call.round_trip_s = round_trip_of(index)
        elif caller:
            call.address, call.source, call.caller = f"100.64.6.{NODES.index(caller) + 1}", "", caller
        # A phone that waits for an answer sends nothing, and a reset is due only at its next packet.
        nudge = call.loop.call_later(give_up_at - now() - LAST_WORD_S + 2, call.keep_alive)
        patience = CONNECT_S if door in doors_for(index) else KNOCK_S
        try:
            await asyncio.wait_for(live(call, draw, habit, last_at, patience), give_up_at - now())
            how = "done"
        except asyncio.TimeoutError:
            how = "hung"
        except EOFError:
            how = "eof"
        except OSError as error:
            how = errno.errorcode.get(error.errno, "error")
        log("end", call=call.name, how=how)
        nudge.cancel()
        call.close()

    async def phone(index):
        draw, habit = random.Random(f"{seed} {kind} {index}"), HABITS[index // 2 % len(HABITS)]
        habit = "short" if group == "nat" and index % 3 else habit  # So that many are dialling at every moment.
        ports = range(index * 8 + 1000, 60000, 15) if caller else range(2000, 60000)  # A host's callers share none.
        ports, door = draw.sample(ports, 3000), None
        for serial in range(0, 12000, 4):
            await asyncio.sleep(draw.choice([0, 0, 0.3]) if habit == "reuse" and serial else draw.uniform(0, 0.6))
            if now() > last_at - 2:
                return
            doors = doors_for(index, habit == "short" and draw.random() < 0.08)
            if habit != "reuse" or draw.random() < 0.2 or door not in doors:
                door = doors[int(len(doors) * draw.random() ** 1.4)]
            isn = draw.getrandbits(32) if habit in ("reuse", "twin") and index % 4 < 2 else None
            port = ports[0 if habit == "reuse" else serial // 4]
            # Twins call several doors at once from one port, as a kernel or a NAT may, and some with one first number.
            await asyncio.gather(*(one(index, serial + rank, draw, habit, port, each, isn) for rank, each in enumerate(
                draw.sample(doors, min(3, len(doors))) if habit == "twin" else [door])))

    async def burst(index):
        draw, until = random.Random(f"{seed} {kind} {index}"), now() + SHARE_S
        door = random.Random(f"{seed} {index % 2}").choice(doors_for(index))
        for serial in range(20000):
            if now() < until:
                await one(index, serial, draw, "burst", 2001 + 2 * serial, door, give_up_at=until + 10)

    await asyncio.gather(*map(phone, {"plain": range(PHONES), "nat": BEHIND_NAT, "callers": CALLERS}[group]))
    if group == "plain":
        await asyncio.gather(*map(burst, range(PHONES, PHONES + 60)))
        log("finished")


def slow_phones(folder):
    go_behind_nat(Log(folder, "radio"), os.environ["HOVER_NODE"] == "phone")
    asyncio.run(phones(folder, "nat"))


def flood(to, to_port, kind, count):
    """Fakes at any service, from the addresses that the lab keeps for fakes. Its router drops the replies."""
    def checksum(data):
        return 0xffff - (int.from_bytes(data, "big") % 0xffff or 0xffff)

    link, service, began = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, 0), ipaddress.ip_address(to).packed, now()
    for sent in range(int(count)):
        tail = (0xc6120000 + random.getrandbits(17)).to_bytes(4, "big")
        source = tail if len(service) == 4 else ipaddress.ip_address("2001:db8:ffff::").packed[:12] + tail
        tcp = struct.pack("!HHIIBBH", random.randrange(1024, 65536), int(to_port), random.getrandbits(32),
                          random.getrandbits(32) * (kind != "syn"), 0x50, {"syn": 2, "ack": 16, "rst": 4}[kind], 65535)
        tcp += struct.pack("!HH", checksum(source + service + struct.pack("!HH", 6, 20) + tcp), 0)
        if len(service) == 4:
            header = struct.pack("!BBHHHBB", 0x45, 0, 40, 0, 0, 64, 6)
            header += struct.pack("!H", checksum(header + source + service))
        else:
            header = struct.pack("!IHBB", 6 << 28, 20, 6, 64)
        with contextlib.suppress(OSError):
            link.sendto(header + source + service + tcp, ("wan0", 0x800 if len(service) == 4 else 0x86dd))
        if sent % 50 == 0:
            time.sleep(max(0, began + sent / 8000 - now()))


# ---- The operator ----

def first_state():
    return {"backends": {node: {"state": "active", "weight": 1, "pool": "default", "cap": 0} for node in NODES},
            "services": {"default": {"name": "default", "ports": {"5222": {"open": True, "split": {"default": 100}}},
                                     "removal": None}}}


def open_doors(state):
    """Each with its split."""
    return {(address, int(port)): listener["split"] for site, service in state["services"].items()
            for port, listener in service["ports"].items() for address in SITES[site][:2]
            if address and listener["open"] and not service["removal"]}


def open_ports(service):
    return [int(port) for port, listener in service["ports"].items() if listener["open"]]


class Operator:
    """Makes one change at a time, and notes with each what the fleet should then be."""

    def __init__(self, folder):
        self.folder, self.plan, self.log = folder, plan_of(folder), Log(folder, "operator")
        self.controllers = os.environ["HOVER_API"].split(",")
        self.tls = ssl.create_default_context(cafile=os.environ["HOVER_CA"])
        self.draw, self.state, self.serial = random.Random(f"{self.plan['seed']} operator"), first_state(), 0
        self.without, self.finished, self.back_at = self.plan["without"], threading.Event(), {}

    def ask(self, controller, path, body=None, **notes):
        began, link = now(), http.client.HTTPSConnection(controller, 6082, timeout=5, context=self.tls)
        try:
            link.request("POST" if body else "GET", path, body and json.dumps(body),
                         {"Authorization": "Bearer " + os.environ["HOVER_TOKEN"], "Hover-Patience-Ms": "5000"})
            response = link.getresponse()
            status, answer = response.status, json.loads(response.read())
        except (OSError, http.client.HTTPException):
            status, answer = 0, {}
        link.close()
        self.log("api", began=began, controller=controller, path=path, body=body, status=status, answer=answer, **notes)
        return status, answer

    def insist(self, path, body=None, **notes):
        began = now()
        while now() < began + 60:
            controller = random.choice([each for each in self.controllers if self.answered.get(each, 0) > now() - 1]
                                       or self.controllers)
            status, answer = self.ask(controller, path, body, **notes)
            if status not in (0, 408, 503) and not answer.get("stale"):
                return status, answer
            time.sleep(0.1)
        raise TimeoutError(f"no answer to {path} {body}")

    answered = {}

    def change(self, body, after, **notes):
        self.serial += 1
        began = now()
        status, answer = self.insist("/v1/changes", {**body, "request_id": str(self.serial)})
        if status not in (200, 202):
            return self.log("refused", body=body, status=status, answer=answer)
        self.state = after
        self.log("change", began=began, body=body, answer=answer, state=after, **notes)
        publish(self.folder, "doors", list(open_doors(after)))
        return True

    def draft(self):
        return copy.deepcopy(self.state)

    def draw_split(self):
        parts = self.draw.choice([[100], [100], [100], [50, 50], [90, 10], [100, 0], [60, 30, 10]])
        return dict(zip(self.draw.sample(POOLS, len(parts)), parts))

    def draw_ports(self, site):
        return self.draw.sample(SITES[site][2], self.draw.randint(1, len(SITES[site][2])))

    @staticmethod
    def entry(node, backend):
        return {"address": address_of(node), "weight": backend["weight"], "pool": backend["pool"], "zone": ZONES[node],
                "max_connections": backend["cap"]}

    def add_backends(self, nodes, **terms):
        after = self.draft()
        for node in nodes:
            after["backends"][node].update(state="active", **terms)
        return self.change({"op": "add", "backends": [self.entry(node, after["backends"][node]) for node in nodes]},
                           after)

    @staticmethod
    def define(state, site, name, ports, split):
        service = state["services"].setdefault(site, {"name": name, "ports": {}})
        service["removal"] = None
        for listener in service["ports"].values():
            listener["open"] = False
        service["ports"].update({str(port): {"open": True, "split": split} for port in ports})
        return {"ports": ports, "split": split,
                **{key: address for key, address in zip(("ipv4", "ipv6"), SITES[site]) if address}}

    def add_service(self, site, name=None, ports=None):
        after = self.draft()
        name = name or after["services"][site]["name"]
        fields = self.define(after, site, name, ports or self.draw_ports(site), self.draw_split())
        return self.change({"op": "add_service", "service": name, **fields}, after)

    def remove_service(self, site, for_good):
        after, forced = self.draft(), self.draw.random() < 0.25 and (for_good or "late-calloffs" not in self.without)
        wait_s = 0 if forced else self.draw.choice([1, 3, 8] if for_good else [3, 8, 20])
        rest = self.draw.choice([0.3, wait_s * 0.5, wait_s * 0.9, wait_s + 1, wait_s + 10])
        if "late-calloffs" in self.without and not for_good:
            wait_s, rest = 40, self.draw.uniform(0.3, 8)
        after["services"][site]["removal"] = {"wait_s": wait_s}
        if self.change({"op": "remove_service", "service": after["services"][site]["name"],
                        **({"force": True} if forced else {"deadline_s": wait_s})}, after):
            self.back_at[site] = (now() + wait_s + CLOSING_S, True) if for_good else (now() + rest, False)

    def take_out(self, nodes):
        after, choice, deadline_s = self.draft(), self.draw.random(), self.draw.choice([2, 4, 8, 30])
        body = {"op": self.draw.choice(["drain", "drain", "remove"]), "deadline_s": deadline_s}
        is_down = any((Path(self.folder) / f"down-{node}").exists() for node in nodes)
        if (choice < 0.2 or is_down) and "forced" not in self.without:
            body = {"op": "remove", "force": True}
        elif choice < 0.6:
            body["spread_s"] = self.draw.randint(1, deadline_s)
        for node in nodes:
            after["backends"][node]["state"] = "out" if "force" in body else \
                {"drain": "draining", "remove": "leaving"}[body["op"]]
        if self.change({**body, "backends": list(map(address_of, nodes))}, after):
            self.back_at[tuple(nodes)] = now() + self.draw.choice([0.3, 2, 5, 9, 14, 24, 30]), False

    def bring_back(self, what, has_gone):
        if isinstance(what, tuple):
            after = self.draft()
            if after["backends"][what[0]]["state"] != "draining" or self.draw.random() < 0.4:
                return self.add_backends(what, **self.draw.choice([{}, {"pool": self.draw.choice(POOLS)}]))
            for node in what:
                after["backends"][node]["state"] = "active"
            return self.change({"op": "undrain", "backends": list(map(address_of, what))}, after)
        after, name = self.draft(), self.state["services"][what]["name"]
        if not has_gone:
            after["services"][what]["removal"] = None
            return self.change({"op": "add_service", "service": name}, after)
        began = now()
        for service in [each for each in self.insist("/v1/services")[1]["services"] if each["name"] == name]:
            if service["held"]:
                self.change({"op": "remove_service", "service": name, "force": True}, after)
            return False
        del after["services"][what]
        self.state = after
        self.log("change", began=began, body={"op": "gone"}, answer={}, state=after)
        return self.add_service(what, self.draw.choice([name, f"a{self.serial}", f"z{self.serial}"])) or True

    def apply(self):
        """The whole list as it is, but with one backend in another pool and one service on other pools."""
        after = self.draft()
        listed = [node for node in NODES if after["backends"][node]["state"] in ("active", "draining")]
        for node in [node for node in ROVERS if node in listed][:self.draw.randrange(3)]:
            after["backends"][node]["pool"] = self.draw.choice(POOLS)
        sites = [site for site, service in after["services"].items() if not service["removal"]]
        services, altered = [], self.draw.choice(sites)
        for site in sites:
            service = after["services"][site]
            fields = self.define(after if site == altered else self.draft(), site, None, open_ports(service),
                                 self.draw_split())
            services.append({"name": service["name"],
                             **{key: value for key, value in fields.items() if key != "split" or site == altered}})
        self.change({"op": "apply", "services": services,
                     "backends": [self.entry(node, after["backends"][node]) for node in listed]}, after)

    def work(self):
        draw, after, choice = self.draw, self.draft(), self.draw.random()
        site = draw.choice([site for site, service in after["services"].items() if not service["removal"]])
        service = after["services"][site]
        active = [node for node in NODES if after["backends"][node]["state"] == "active"]
        rovers = [node for node in ROVERS if node in active]
        down = [node for node in rovers if (Path(self.folder) / f"down-{node}").exists()]
        if down and draw.random() < 0.3:
            self.take_out(down)
        elif choice < 0.22:
            ports, split = draw.choice([open_ports(service), open_ports(service)[:1]]), self.draw_split()
            service["ports"].update({str(port): {"open": True, "split": split} for port in ports})
            self.change({"op": "split", "service": service["name"], "ports": ports, "split": split}, after)
        elif choice < 0.32:
            self.add_service(site)
        elif choice < 0.40 and site != "default":
            self.remove_service(site, False)
        elif choice < 0.58 and rovers:
            self.add_backends([draw.choice(rovers)], pool=draw.choice(POOLS + ["spare"]))
        elif choice < 0.66 and rovers:
            self.take_out([draw.choice(rovers)])
        elif choice < 0.69 and rovers:
            zone = ZONES[draw.choice(rovers)]
            self.take_out([node for node in rovers if ZONES[node] == zone])
        elif choice < 0.75:
            node, weight = draw.choice(active), draw.randint(1, 3)
            after["backends"][node]["weight"] = weight
            self.change({"op": "weight", "backends": [address_of(node)], "weight": weight}, after)
        elif choice < 0.81 and rovers and "caps" not in self.without and not (Path(self.folder) / "old").exists():
            self.add_backends([draw.choice(rovers)], cap=draw.choice([0, 15, 30, 50]))
        elif choice < 0.88:
            self.apply()
        elif choice < 0.93 and "blocks" not in self.without:
            blocked = [phone_address(draw.random() < 0.5, draw.randrange(PHONES)) for _ in range(6)]
            self.change({"op": "block", "prefixes": blocked, "for_s": draw.randint(4, 7)}, after)
        elif choice < 0.945:
            self.change({"op": "settings", "mtu": draw.choice([1400, 1500])}, after)
        elif choice < 0.97:
            self.change({"op": "stamps", "enabled": draw.random() < 0.7}, after)
        elif "balancing" not in self.without:
            self.change({"op": "settings", "balance": draw.choice(["connections", "load", "weight"]),
                         "slow_start_s": draw.choice([0, 0, 10])}, after)

    def rebalance(self):
        while not self.finished.wait(random.uniform(5, 25)) and now() < self.plan["faults_end"] - 10:
            began = now()
            said = subprocess.run(["timeout", "4", "hover", "rebalance", "--rate", str(REBALANCE_RATE)],
                                  capture_output=True, text=True)
            self.log("rebalance", began=began, said=said.stdout + said.stderr)

    def await_eviction(self, flag):
        """Makes no change while the last backend is off, and notes whether it was evicted."""
        after, began = self.draft(), now()
        flag.rename(flag.with_name("heeded"))
        time.sleep(13)
        listed = [entry["address"] for entry in self.insist("/v1/backends")[1]["backends"]]
        if address_of(NODES[-1]) not in listed and after["backends"][NODES[-1]]["state"] == "active":
            after["backends"][NODES[-1]]["state"], self.state = "out", after
            self.log("change", began=began + 4, body={"op": "evicted", "force": True}, answer={}, state=after)
            self.back_at[(NODES[-1],)] = now() + 3, False

    def write(self):
        faults_end = self.plan["faults_end"]
        doomed = [(now() + self.draw.uniform(4, 20), site)
                  for site in self.draw.sample(sorted(set(SITES) - {"default"}), 2)]
        while now() < faults_end - 1:
            is_paired, serial = "overlaps" in self.without, self.serial
            await_beat(self.draw) if is_paired else time.sleep(self.draw.uniform(0, self.plan["rest_s"]))
            if (flag := Path(self.folder) / "silence").exists():
                self.await_eviction(flag)
            for what, (at, has_gone) in list(self.back_at.items()):
                if now() > at and not (is_paired and self.serial > serial) and self.bring_back(what, has_gone):
                    del self.back_at[what]
            for at, site in [each for each in doomed if each[0] < now() and each[1] not in self.back_at]:
                if not is_paired:
                    doomed.remove((at, site))
                    self.remove_service(site, True)
            if not is_paired or self.serial == serial:
                self.work()
        for what, (at, has_gone) in self.back_at.items():
            if not has_gone:
                self.bring_back(what, False)
        self.add_backends(NODES, cap=0)
        self.change({"op": "settings", "balance": "weight", "slow_start_s": 0}, self.draft())

    def set_up(self):
        for index, node in enumerate(NODES):
            assert self.add_backends([node], pool=POOLS[index % 3])
        for site in SITES:
            time.sleep(0.3)
            assert self.add_service(site, site, SITES[site][2])
        if "eviction" not in self.without:
            assert self.change({"op": "settings", "evict_silent_after_s": 5}, self.draft())
        time.sleep(2)
        publish(self.folder, "state", self.state)

    def read(self, controller):
        for turn in range(100_000):
            if self.finished.wait(0.3):
                return
            status, answer = self.ask(controller, ["/v1/backends", "/v1/services"][turn % 2])
            if status == 200 and not answer.get("stale"):
                self.answered[controller] = now()

    def explain(self):
        files, dials = {}, []
        while not self.finished.wait(0.5):
            for path in Path(self.folder).glob("phones-?.jsonl"):
                lines = files[path] = files.get(path) or path.open()
                dials += [json.loads(line) for line in lines if line.endswith('"habit": "long"}\n') and line[0] == "{"]
            dial = dials and random.choice(dials[-60:])
            for site, service in self.state["services"].items() if dial else ():
                if dial["to"] in SITES[site][:2] and str(dial["to_port"]) in service["ports"]:
                    client = ("[%s]:%d" if ":" in dial["address"] else "%s:%d") % (dial["address"], dial["port"])
                    self.ask(random.choice(self.controllers), f"/v1/explain?service={service['name']}&client="
                             + urllib.parse.quote(client), call=dial["call"])

    def watch(self, index):
        while not self.finished.wait(0.3):
            began, link = now(), http.client.HTTPConnection(f"10.0.16.{index + 1}", 6083, timeout=0.5)
            with contextlib.suppress(OSError, http.client.HTTPException), contextlib.closing(link):
                link.request("GET", "/metrics")
                if found := re.search(rb"^hover_balancer_set_version (\S+)", link.getresponse().read(), re.M):
                    self.log("holds", began=began, node=f"balancer:{index}", counter=int(float(found[1])))

    def operate(self):
        self.state, self.serial = json.loads((Path(self.folder) / "state.json").read_text()), 100
        for function, *arguments in [(self.read, each) for each in self.controllers] + [(self.explain,)] + [
                (self.watch, index) for index in range(BALANCERS)]:
            threading.Thread(target=function, args=arguments, daemon=True).start()
        if "balancing" not in self.without:
            threading.Thread(target=self.rebalance, daemon=True).start()
        self.write()
        time.sleep(max(4, self.plan["faults_end"] + SETTLE_S - now()))
        for path in "/v1/backends", "/v1/services", "/v1/log?limit=10000":
            self.insist(path, last=True)
        self.finished.set()
        self.log("finished")


# ---- Faults ----

def install(folder, program):
    """The lab starts whichever `hover` is beside it."""
    (folder / "next").write_text(LAUNCHER % Path(program).resolve())
    (folder / "next").chmod(0o755)
    (folder / "next").replace(folder / "hover")


def upgrade(hover_lab, folder, log):
    for kind, count in ("control", 3), ("balancer", BALANCERS), ("gate", BACKENDS):
        for index in range(count):
            began = now()
            hover_lab("do", "stop", f"{kind}:{index}", "for_s=0.2")
            time.sleep(3)
            log("fault", began=began, struck=now(), action="stop", node=f"{kind}:{index}", words=["upgrade"])
    (folder / "old").unlink()
    log("upgraded")


def silences(action, words):
    """Whether a backend's fault keeps every balancer from hearing it."""
    return action in (*DEATHS, "zone") or "from=balancer:0-2" in words


def make_faults(hover_lab, me, folder, log):
    plan = plan_of(folder)
    draw, busy, threads, faults_end = random.Random(f"{plan['seed']} faults"), {}, [], plan["faults_end"]

    disks, copy_at = threading.Lock(), now() + draw.uniform(0, 30)

    def do(*words):
        hover_lab("do", *words)

    def copy_disks():
        """The lab's own old disks are from before there was a second service."""
        with disks:
            hover_lab("exec", "operator", "--", "sh", "-c",
                      f'cd {folder}/lab && for disk in disks/*:* disks/memory/*:*; do '
                      'rm -rf next; cp -a --sparse=always $disk next && old=old-disks/${disk##*/} && rm -rf $old && '
                      'mv next $old; done; true')

    def fault(action, node, seconds, *words):
        began, flag = now(), Path(folder) / f"down-{node}"
        try:
            do(action, node, *(word for word in words if not word.startswith("disk=")),
               *([] if action in ("kill", "crash") else [f"for_s={seconds:.2f}"]))
            struck = now() + (1 if action == "stop" else 0)
            if action == "kill":
                flag.touch()
            time.sleep(seconds)
            flag.unlink(missing_ok=True)
            if action in ("kill", "crash"):
                with disks:
                    do("start", node, *words)
            log("fault", began=began, struck=struck, action=action, node=node, words=words)
            if "-" in node and words != ("disk=kept",):
                log("recovery", began=began)
        except subprocess.SubprocessError as error:
            log("trouble", text=f"{action} {node}: {getattr(error, 'stderr', error)}")

    def fakes(kind, flows, site):
        to, to_port = draw.choice([address for address in SITES[site][:2] if address]), SITES[site][2][0]
        log("flood", kind=kind, flows=flows, site=site)
        if site == "default":
            do("flood", f"kind={kind}", f"flows={2 * flows}", "for_s=2")
        else:
            hover_lab("exec", "phone", "--", *me, "flood", to, to_port, kind, flows)

    def start(function, *arguments):
        threads.append(threading.Thread(target=function, args=arguments))
        threads[-1].start()

    if not {"eviction", "reboots", "faults"} & {*plan["without"]}:
        (folder / "silence").touch()
        while (folder / "silence").exists() and now() < faults_end:
            time.sleep(0.05)
        fault("kill", NODES[-1], 10, "disk=kept")
        time.sleep(3)
    while now() < faults_end - 2:
        seconds, choice = draw.uniform(0.3, 5) if draw.random() < 0.92 else plan["longest_fault_s"], draw.random()
        if "overlaps" in plan["without"]:
            await_beat(draw)
            seconds = min(seconds, 4)
        else:
            time.sleep(draw.uniform(0.2, 1.6) * plan["calm"])
        balancer, backend, control = (f"{kind}:{draw.randrange(count)}" for kind, count in
                                      (("balancer", BALANCERS), ("backend", BACKENDS), ("control", 3)))
        disk = "disk=" + draw.choice(["kept", "kept", "empty", "old"])
        one_way, gate = f"one_way={draw.choice(['true', 'false'])}", gate_of(backend)
        if choice < 0.06:
            if "floods" not in plan["without"]:
                start(fakes, draw.choice(["syn", "syn", "ack", "rst"]), draw.choice([4_000, 20_000]),
                      draw.choice([*SITES]))
            continue
        if "faults" in plan["without"]:
            continue
        if now() > copy_at:
            copy_at = now() + draw.uniform(15, 40)
            start(copy_disks)
        if choice < 0.18:
            do("rehash")
            log("rehash")
            continue
        if choice < 0.21 and "firewalls" not in plan["without"] and busy.get(backend, 0) < now():
            rules = draw.choice(["", FIREWALL])
            hover_lab("exec", backend, "--", "nft", "flush ruleset; " + rules)
            log("firewall", node=backend, is_up=bool(rules))
            continue
        action, node, *words = draw.choice([
            ("stop", balancer), ("stop", gate), ("stop", backend), ("kill", gate, disk), ("kill", gate, disk),
            ("lag", draw.choice([balancer, backend]), "delay_s=2"), ("kill", "control:0-2", "disk=kept"),
            ("partition", balancer, f"from=backend:0-{BACKENDS - 1}", one_way),
            ("partition", backend, f"from={balancer}", one_way), ("kill", balancer, disk), ("kill", balancer, disk),
            ("crash", balancer, disk), ("pause", balancer), ("partition", balancer, f"from={backend}", one_way),
            ("partition", balancer, "from=control:0-2", one_way), ("partition", balancer, "from=router"),
            ("pause", gate), ("kill", backend, disk), ("zone", backend, disk), ("pause", backend),
            ("partition", backend, "from=control:0-2", one_way), ("partition", backend, "from=balancer:0-2", one_way),
            ("lose", backend, "from=router"), ("lose", balancer, f"from={backend}", "over_bytes=800"),
            ("kill", control, disk), ("pause", control),
            ("partition", control, "from=" + ",".join(sorted(CONTROLS - {control})), one_way)])
        if choice > 0.95 and "recoveries" not in plan["without"]:
            action, node, *words = ("kill", draw.choice(["control:0-2", "control:1-2"]),
                                    draw.choice(["disk=old", "disk=empty"]))
        if node == backend and action in (*DEATHS, "zone") and "reboots" in plan["without"]:
            continue
        if (action, node) == ("lose", backend) and "overlaps" not in plan["without"]:
            seconds = 9
        if node == backend and "eviction" not in plan["without"] and silences(action, words):
            if busy.get(f"silent {node}", 0) > now():
                continue
            seconds, busy[f"silent {node}"] = min(seconds, 1.5), now() + 8
        nodes = [each for each in NODES if ZONES[each] == ZONES[node]] if action == "zone" else [node]
        hosts = [each.replace("gate", "backend") + " link" * (action in ("partition", "lag", "lose")) for each in nodes]
        kind = hosts[0].split(":")[0]
        others = [name for name, until in busy.items() if name.startswith(kind) and until > now()]
        loses_disk = kind == "control" and action == "kill" and words != ["disk=kept"]
        if set(hosts) & set(others) or len(others) >= 2 or (kind == "control" and busy.get("disk", 0) > now()):
            continue
        if (loses_disk or node == "control:0-2") and others:
            continue
        seconds = min(seconds, max(0.3, faults_end - now()))
        busy.update({host: now() + seconds + 2 for host in hosts})
        if loses_disk or node == "control:0-2":
            busy["disk"] = now() + seconds + 10
        for each in nodes:
            start(fault, action.replace("zone", "kill"), each, seconds, *words)
    for thread in threads:
        thread.join()


def sabotage(hover_lab, how):
    time.sleep(10)
    if how == "reset":
        hover_lab("exec", ANCHORS[1], "--", "ss", "-Kt", "state", "established")
    elif how == "pool":
        hover_lab("exec", "operator", "--", "hover", "backend", "add", address_of(ANCHORS[1]), "--pool", "green",
                  "--force")
    else:
        hover_lab("exec", "operator", "--", "hover", "settings", "--ipv4", V4 + "99", "--force")


# ---- The checker ----

def time_outside(faults, start, end):
    """How much of the time from `start` to `end` is in none of the faults, nor in the 2 s after one."""
    clear = 0
    for fault in sorted(faults, key=lambda fault: fault["began"]):
        clear += max(0, min(fault["began"], end) - start)
        start = max(start, fault["t"] + 2)
    return clear + max(0, end - start)


def tuple_of(entry):
    return entry["address"], entry["port"], entry["to"], entry["to_port"]


def site_of(entry):
    return next((site for site, (*addresses, ports) in SITES.items()
                 if entry["to"] in addresses and entry["to_port"] in ports), None)


def load(folder):
    lines = (line for path in Path(folder).glob("*.jsonl") for line in path.read_text().split("\n")[:-1])
    return sorted(map(json.loads, lines), key=lambda entry: entry["t"])


class Record:
    def __init__(self, entries):
        self.entries = collections.defaultdict(list)
        for entry in entries:
            self.entries[entry["e"]].append(entry)
        self.start, self.over = self.entries["run"][0]["t"], self.entries["over"][0]["t"]
        self.net = self.entries["run"][0]["run"]["net"]
        self.broken, self.figures = collections.defaultdict(list), collections.Counter()
        self.calls = {entry["call"]: collections.defaultdict(list, entry) for entry in self.entries["dial"]}
        for what in "connected", "greeted", "ungreeted", "sent", "got", "leaving", "end", "read", "seen":
            for entry in self.entries[what]:
                if entry["call"] in self.calls:
                    self.calls[entry["call"]][what].append(entry)
        self.sockets = {entry["socket"]: {**entry, "node": entry["socket"].split("/")[0]}
                        for entry in self.entries["accept"]}
        for entry in self.entries["gone"]:
            self.sockets[entry["socket"]].update(gone=entry["t"], how=entry["how"])
        for entry in self.entries["read"]:
            self.sockets[entry["socket"]]["last_read"] = entry["t"]
        for held in self.sockets.values():
            killed = [fault["began"] for fault in self.faults(held["t"], NEVER, held["node"], DEATHS)
                      if fault["struck"] > held["t"]]
            held["until"] = min([held.get("gone", NEVER), self.over, *killed])
        self.upgraded = max([-NEVER] + [entry["t"] for entry in self.entries["upgraded"]])
        self.find_owners()
        self.find_changes()

    def breaks(self, promise, at, text):
        promise += ", before the upgrade's end" * (at < self.upgraded)
        self.broken[promise].append(f"{at - self.start:7.2f} s  {text}")

    def faults(self, start, end, nodes="", actions=None):
        """Those that overlap the time, of nodes whose names begin so."""
        return [fault for fault in self.entries["fault"] if fault["began"] <= end and fault["t"] >= start
                and fault["node"].startswith(nodes) and (actions is None or fault["action"] in actions)]

    def is_recovering(self, start, end):
        return any(each["began"] < end and start < each["t"] + 8 for each in self.entries["recovery"])

    def find_owners(self):
        """A call's sockets are those that read or answered it, or else those accepted on its 5-tuple in its time."""
        by_tuple, syns, owned = collections.defaultdict(list), collections.defaultdict(list), set()
        for syn in self.entries["syn"]:
            syns[tuple_of(syn)].append(syn)
        for held in self.sockets.values():
            by_tuple[tuple_of(held)].append(held)
        for call in self.calls.values():
            names = [entry["socket"] for entry in call["read"] + call["greeted"] + call["got"]]
            call["sockets"] = [self.sockets[name] for name in dict.fromkeys(names) if name in self.sockets]
            call["ended"], call["site"] = call["end"][0]["t"] if call["end"] else NEVER, site_of(call)
            owned.update(names)
        for call in self.calls.values():
            call["sockets"] = call["sockets"] or [
                held for held in by_tuple[tuple_of(call)]
                if held["socket"] not in owned and call["t"] < held["t"] < call["ended"] and call["connected"]][-1:]
            call["node"] = call["sockets"][0]["node"] if call["sockets"] else None
            until = call["connected"][0]["t"] + 1 if call["connected"] else call["ended"]
            heard = [syn for syn in syns[tuple_of(call)] if call["t"] < syn["t"] < until]
            # Later SYNs are late copies or the next call's, unless the tap was slow and there is no other.
            soon = min([call["ended"]] + [entry["t"] + 0.05 for entry in call["connected"]])
            call["syns"] = sorted({syn["node"] for syn in [syn for syn in heard if syn["t"] < soon] or heard})
            # A paused host's tap notes its SYNs only when it wakes.
            call["syns"] += [pause["node"] for pause in self.faults(call["t"], until, "backend", ["pause"]) if any(
                syn["node"] == pause["node"] and abs(syn["t"] - pause["t"]) < 0.3 for syn in syns[tuple_of(call)])]
            call["nodes"] = [call["node"]] if call["node"] else call["syns"] or NODES

    def find_changes(self):
        """The drains of each backend, the removals at each site, and the blocks on each phone."""
        self.changes = [{"began": -NEVER, "t": -NEVER, "state": first_state(), "body": {"op": "init"}},
                        *self.entries["change"]]
        self.drains, self.removals, self.blocks = (collections.defaultdict(list) for _ in range(3))
        for before, change in zip(self.changes, self.changes[1:]):
            body, old, new = change["body"], before["state"], change["state"]
            # `deadline` is when closing may begin, and `due` is when it must.
            order = {**body, "began": change["began"], "acked": change["t"], "answer": change["answer"],
                     "deadline": change["began"] + body.get("deadline_s", 0) - body.get("spread_s", 0),
                     "due": change["t"] + body.get("deadline_s", 0), "undoing": NEVER, "undone": NEVER}
            undone = {"undoing": change["began"], "undone": change["t"], "is_gone": body["op"] == "gone"}
            for node in NODES:
                was, is_ = (state["backends"][node]["state"] != "active" for state in (old, new))
                if was != is_:
                    self.drains[node].append(dict(order)) if is_ else self.drains[node][-1].update(undone)
            for site in SITES:
                was, is_ = (bool(state["services"].get(site, {}).get("removal")) for state in (old, new))
                if was != is_:
                    self.removals[site].append(dict(order)) if is_ else self.removals[site][-1].update(undone)
            for address in body.get("prefixes", []):
                for block in self.blocks[address]:  # Adding again sets the new expiry.
                    block["holds_until"] = min(block["holds_until"], change["began"] + body["for_s"] - 1)
                self.blocks[address].append({"began": change["began"], "t": change["t"] + body["for_s"] + 2,
                                             "acked": change["t"], "holds_until": change["began"] + body["for_s"] - 1})
        for change in self.changes:
            change["doors"] = open_doors(change["state"])
        self.beginnings, self.answers = ([change[key] for change in self.changes] for key in ("began", "t"))

    def between(self, start, end):
        """Each change whose state may have been the controllers' own at some moment of that time."""
        return self.changes[bisect.bisect_left(self.answers, start) - 1:bisect.bisect_right(self.beginnings, end)]

    def ending(self, call, until):
        """What may rightly have ended a call by then: its backend's crash or forced removal, or a deadline."""
        gone = min([until] + [held.get("gone", NEVER) for held in call["sockets"] if held.get("how") != "bye"])
        for node in call["nodes"]:
            if any(fault["struck"] > call["t"] for fault in self.faults(call["t"], gone, node, DEATHS)):
                return "crash"
        if call["caller"] and self.faults(call["t"], until + 1, call["caller"], DEATHS):
            return "caller"
        for kind, orders in [("deadline", self.drains[node]) for node in call["nodes"]] + [
                ("closing", self.removals[call["site"]])]:
            for order in orders:
                # A server notices an end a little late, and a paused one only when it wakes.
                noticed = max([order["undone"]] + [fault["t"] for node in call["nodes"] for fault in
                                                   self.faults(order["deadline"], order["undone"] + 0.3, node,
                                                               ["pause"])])
                noticed += call["round_trip_s"] / 2 * (gone == until)  # Only the phone saw it, after the reset's trip.
                is_in_time = gone < noticed + 0.3 or not any("gone" in held for held in call["sockets"]) \
                    or order.get("force") and kind == "deadline" and call["sockets"][0]["how"] != "ECONNABORTED"
                if order["deadline"] <= min(gone, order["undone"]) and call["t"] < order["undone"] and is_in_time:
                    return "removal" if kind == "deadline" and order.get("force") else kind
        return "rebalance" if self.rebalance_of(call) else None

    def rebalance_of(self, call):
        """The one that may have closed it. A rebalance closes only at the open doors of active backends."""
        for held in (held for held in call["sockets"] if held.get("how") == "ECONNABORTED"):
            for each in self.entries["rebalance"]:
                if each["began"] < held["gone"] < each["t"] + REBALANCE_STOPS_S and any(
                        (call["to"], call["to_port"]) in change["doors"]
                        and change["state"]["backends"][held["node"]]["state"] == "active"
                        for change in self.between(held["gone"] - SPREADS_S, held["gone"])):
                    return each
        return None

    def was_over_its_share(self, node, at):
        """At some moment that its gate's orders can date from. A backend that is faulty or has a cap may be out of the
        controllers' sums, so it counts as empty."""
        lately = [held for held in self.sockets.values() if held["t"] < at and held["until"] > at - SPREADS_S
                  and held["address"] not in (address_of(held["node"]), held["to"])]
        for moment in (at - SPREADS_S * step / 30 for step in range(1, 31)):
            for change in self.between(moment - SPREADS_S, moment):
                counts = collections.Counter(held["node"] for held in lately if held["t"] < moment < held["until"]
                                             and (held["to"], held["to_port"]) in change["doors"])
                backends = change["state"]["backends"]
                pool = {name: each for name, each in backends.items()
                        if each["pool"] == backends[node]["pool"] and each["state"] == "active"}
                total = sum(counts[name] for name, each in pool.items()
                            if not each["cap"] and not self.faults(moment - 5, moment, (name, gate_of(name))))
                if counts[node] * sum(each["weight"] for each in pool.values()) > total * backends[node]["weight"]:
                    return True
        return False

    def check_rebalances(self):
        closed_calls = [call for call in self.calls.values() if self.ending(call, self.over) == "rebalance"]
        closers = [*map(self.rebalance_of, closed_calls)]
        for held in (held for call in closed_calls for held in call["sockets"] if held.get("how") == "ECONNABORTED"):
            if not self.was_over_its_share(held["node"], held["gone"]):
                self.breaks("N10 rebalanced under its share", held["gone"], held["socket"])
        for each in self.entries["rebalance"]:
            if (closed := closers.count(each)) > REBALANCE_RATE * (each["t"] + REBALANCE_STOPS_S - each["began"]):
                self.breaks("N10 rebalanced too fast", each["began"], f"{closed} closed")

    def describe(self, call):
        sockets = ", ".join(f"{held['socket']} ({held.get('how', 'held')})" for held in call["sockets"])
        return (f"{call['call']} ({call['habit']}, [{call['address']}]:{call['port']} to {call['site']} "
                f"[{call['to']}]:{call['to_port']}, dialled at {call['t'] - self.start:.2f} s, {len(call['got'])} "
                f"answers) on {sockets or call['syns']}")

    def circumstance(self, call):
        if not call["sockets"]:
            plight = ", never accepted"
        elif self.faults(call["t"], call["sockets"][0]["t"] + 1.5, call["node"], DEATHS):
            plight = ", just accepted"
        else:
            plight = ", its gate down" * bool(self.faults(call["t"], call["ended"], gate_of(call["node"])))
        if any((each["address"], each["port"]) == tuple_of(call)[:2] and call["t"] < each["t"] < call["ended"]
               for each in self.entries["second answer"]):
            return ", answered twice"
        plight += ", behind the NAT" * bool(call["round_trip_s"]) + ", from a backend" * bool(call["caller"])
        return plight + ", with a SYN flood" * any(flood["kind"] == "syn" for flood in self.entries["flood"])

    def check_bytes(self, call):
        reads = collections.Counter(entry["n"] for entry in call["read"])
        if any(count > 1 for count in reads.values()):
            self.breaks("C1 read twice", call["read"][-1]["t"], self.describe(call))
        elif len(call["sockets"]) > 1:
            self.breaks("B1-B6/B10 two sockets", call["t"], self.describe(call))
        elif [entry["n"] for entry in call["read"]] != list(range(len(reads))):
            self.breaks("C1 bytes skipped", call["t"], self.describe(call))
        if not all(entry["right"] for entry in call["got"] + call["greeted"]):
            self.breaks("C1 wrong answer", call["t"], self.describe(call))
        if call["node"] != call["caller"] and any(  # A host may call itself from the service's address.
                held["address"] and tuple_of(held) != tuple_of(call) for held in call["sockets"]):
            self.breaks("C10/N24 wrong address", call["t"], self.describe(call))
        seen = [entry for entry in call["seen"] if entry["node"] != call["caller"]]  # A caller sees its echoes.
        for entry in [entry for entry in seen if call["node"] not in (None, entry["node"])][:1]:
            crashed = self.ending(call, entry["t"]) == "crash"
            self.breaks("B10 stray of a crashed backend" if crashed else "B15/B18 stray", entry["t"],
                        f"{self.describe(call)} came to {entry['node']}")

    def check_place(self, call):
        """A node may be 3 s behind, or further if it was out of reach."""
        if not call["node"] or call["node"] == call["caller"] and call["t"] < self.upgraded:  # 0.6.0 kept those.
            return
        door, node, until = (call["to"], call["to_port"]), call["node"], call["connected"][0]["t"]

        def fault_under(change):
            backend = change["state"]["backends"][node]
            if door not in change["doors"]:
                return node != call["caller"] and "N28/C11 new connection at a closed door"
            return None if change["doors"][door].get(backend["pool"]) else "N25/N26 wrong pool"

        if not all(map(fault_under, changes := self.between(call["t"], until))):
            return
        earlier = self.between(-1, call["t"])
        since = next((after["t"] for before, after in reversed([*zip(earlier, earlier[1:])])
                      if not fault_under(before)),
                     -NEVER)
        self.figures["placed_by_an_old_set"] += 1
        if call["t"] - since > SPREADS_S:
            self.breaks(fault_under(changes[0]) + ", its own host" * (node == call["caller"]), call["t"],
                        f"{call['t'] - since:.2f} s late: {self.describe(call)}")
        else:
            self.figures["oldest_set_s"] = max(self.figures["oldest_set_s"], round(call["t"] - since, 2))

    def check_unconnected(self, call, how, at):
        door = call["to"], call["to_port"]
        changes = self.between(call["t"], at)
        if how in ("ECONNREFUSED", "ECONNRESET") and not self.ending(call, at):
            capped = any(change["state"]["backends"][node]["cap"] for node in call["syns"]
                         for change in self.between(call["t"] - SPREADS_S, at))
            self.breaks("C1 reset at a cap, known" if capped else "F1/C8 refused", at, f"{how}: {self.describe(call)}")
        elif how == "hung" and not call["caller"] and all(door in change["doors"] for change in changes):
            anchors = [ANCHORS[POOLS.index(pool)] for change in changes for pool in change["doors"][door]]
            faults = self.faults(call["t"] - 2, at, (*anchors, *map(gate_of, anchors), *call["syns"]))
            if time_outside(faults + self.blocks[call["address"]], call["t"], at) > 10:
                self.breaks("B14/H3 shut out", at, self.describe(call))

    def check_end(self, call):
        how, at = call["end"][0]["how"] if call["end"] else "hung", min(call["ended"], self.over)
        if not call["connected"]:
            return self.check_unconnected(call, how, at)
        self.figures["connected"] += 1
        self.figures["behind_the_nat"] += bool(call["round_trip_s"])
        self.figures["between_backends"] += call["caller"] not in (None, call["node"])
        self.check_place(call)
        ending = self.ending(call, at)
        if call["leaving"] or call["caller"] and (not call["end"] or ending == "caller"):
            return
        if how == "hung":
            removals = [each for each in self.removals[call["site"]] if each["due"] + CLOSING_S < at
                        and call["t"] < each["undone"] and each.get("is_gone", True)]
            if removals and not any(call["t"] < sent["t"] < removals[0]["deadline"] + CLOSING_S - 15
                                    for sent in call["sent"][len(call["got"]):]):
                self.figures["silent_until_gone"] += 1  # Its reset was lost, and a gone service's packets are dropped.
                return
            promise = {"crash": "C5 not reset after a reboot", "removal": "N5 not reset after a forced removal",
                       "deadline": "C4/B9 not reset after a deadline", "closing": "N28/C4 not reset in closing"}
            is_last = any(self.faults(call["t"], held["t"] + 0.2, held["node"], DEATHS) for held in call["sockets"])
            self.breaks(promise.get(ending, "C1 hung") + self.circumstance(call)
                        + ", known" * (ending == "crash" and is_last), at, self.describe(call))
        elif ending:
            self.figures["ended_by_" + ending] += 1
        else:
            self.breaks(self.name_reset(call, at), at, f"{how}: {self.describe(call)}")

    def name_reset(self, call, at):
        gone = min([at] + [held.get("gone", NEVER) for held in call["sockets"]])
        if any(each["deadline"] < each["undone"] < gone < each["undone"] + 3.3 for each in self.removals[call["site"]]):
            return "N28 reset after a removal was called off, known"
        if not call["sockets"] and self.is_capped(call, at) and "twice" not in self.circumstance(call):
            return "C1 reset at a cap, known"
        if any(drain["began"] < at < drain["undone"] + 5 for node in call["nodes"] for drain in self.drains[node]):
            return "B8/D2/D4 reset in a drain" + self.circumstance(call)
        return "B1-B6/C1/N27 reset" + self.circumstance(call)

    def check_heirs(self, call):
        """An idle phone of a dead backend is told, if at most one other gate has died meanwhile."""
        if call["habit"] != "idle" or not call["got"] or call["caller"]:
            return
        node, held, told = call["node"], call["sockets"][0], min([call["ended"]] + [s["t"] for s in call["sent"][2:]])
        spoke = [sent["t"] for sent in call["sent"] if sent["t"] > call["got"][0]["t"] + 1]
        for death in self.faults(call["got"][0]["t"] + 3, held["until"], node, ["kill"])[:1]:
            until = min([told, *spoke])
            lost = {fault["node"].split(":")[1] for fault in self.faults(death["began"] - 8, until, ("gate", "backend"),
                                                                         DEATHS)} - {node.split(":")[1]}
            unsettled = [fault for fault in self.faults(death["began"] - 8, death["began"], (node, gate_of(node)))
                         if fault is not death]
            if death["began"] < call["got"][0]["t"] + 3 or len(lost) > 1 or unsettled:
                continue
            self.figures["heirs_judged"] += 1
            if time_outside(self.faults(death["t"], until, (node, gate_of(node), "control")), death["t"], until) > 25:
                self.breaks("N5 idle phone not told", death["t"], self.describe(call))

    def is_capped(self, call, until):
        """A connected phone waits for a place at a full backend. A call holds a place from its SYN to its end."""
        def freed_at(each, node):
            """A call that went on to another backend left this one when it connected."""
            if each["node"] == node:
                return max(held["until"] for held in each["sockets"])
            return each["connected"][0]["t"] if each["node"] and each["connected"] else each["ended"]

        def most_at_once(node):
            steps = sorted(step for each in self.calls.values()
                           if node in (each["node"], *each["syns"]) and each["t"] < until
                           and (end := freed_at(each, node)) > call["t"] - SPREADS_S
                           for step in ((each["t"], 1), (end, -1)))
            return max(itertools.accumulate(change for _, change in steps), default=0)

        caps = {(node, change["state"]["backends"][node]["cap"]) for node in call["nodes"]
                for change in self.between(call["t"] - SPREADS_S, until)}
        return any(0 < cap <= most_at_once(node) for node, cap in caps)

    def check_waits(self, call):
        """Delay is not promised, but a long one with the backend up and within reach shows that something is stuck."""
        for sent, got in zip(call["sent"], call["got"]):
            if got["t"] - sent["t"] > 1 and call["node"] and not sent.get("is_large") and not (
                    sent["t"] < call["sockets"][0]["t"] and self.is_capped(call, got["t"])):
                hosts = call["node"], gate_of(call["node"]), call["caller"] or call["node"]
                faults = self.faults(sent["t"] - 20, got["t"], hosts) + [
                    block for block in self.blocks[call["address"]] if block["began"] < got["t"]]
                # The server's TCP backs off for as long again as it was out.
                wait = got["t"] - max([sent["t"]] + [2 * fault["t"] - min(fault["began"], sent["t"]) for fault in faults
                                                     if fault["t"] + 2 > sent["t"]])
                self.figures["longest_wait_s"] = max(self.figures["longest_wait_s"], round(wait, 1))
                patience = STALL_S if self.entries["fault"] or self.net in ("lossy", "wild") else 3
                if wait > patience + 3 * call["round_trip_s"]:
                    self.breaks("B18/N27 stalled" + self.circumstance(call), sent["t"],
                                f"for {wait:.1f} s: {self.describe(call)}")
        for entry in call["ungreeted"]:
            if entry["t"] - call["connected"][0]["t"] > 20 and not self.ending(call, entry["t"]) \
                    and not self.is_capped(call, entry["t"]):
                down = self.faults(call["t"], entry["t"], tuple(map(gate_of, call["nodes"])))
                known = ", known" * (time_outside(down, call["connected"][0]["t"], entry["t"]) < 5)
                self.breaks("C1/F1 never greeted" + self.circumstance(call) + known, entry["t"], self.describe(call))

    def check_blocks(self, call):
        for block in self.blocks[call["address"]]:
            for sent, heard in [*zip([call], call["connected"]), *zip(call["sent"], call["read"])]:
                if block["acked"] + SPREADS_S < sent["t"] and heard["t"] < block["holds_until"]:
                    self.breaks("N32 passed a block", sent["t"], self.describe(call))
                self.figures["held_by_a_block"] += block["acked"] < sent["t"] < block["holds_until"] < heard["t"]

    def check_drains(self):
        for call in self.calls.values():
            for drain in self.drains[call["node"]] if call["node"] != call["caller"] else ():
                if drain["acked"] < call["t"] and call["connected"][0]["t"] < drain["undoing"]:
                    self.breaks("B7/D1 new on draining" + ", unconfirmed" * bool(drain["answer"].get("unconfirmed")),
                                call["t"], f"{call['t'] - drain['acked']:.2f} s after: {self.describe(call)}")
        for name, held in self.sockets.items():
            node = held["node"]
            if not held["address"].startswith(("100.", "2001:db8:1:")):
                continue
            for promise, order in [("B9/D2 open past the deadline", each) for each in self.drains[node]] + [
                    ("N28 open past a service's deadline", each) for each in self.removals[site_of(held)]]:
                due, until = order["due"], min(held["until"], order["undoing"])
                if held["t"] > due or until < due + 8 or self.is_recovering(order["began"], until):  # It is then held.
                    continue
                if time_outside(self.faults(due - 2, until, (node, gate_of(node), "control")), due, until) > 8:
                    restarted = promise[0] == "N" and self.faults(order["began"], until, "control", DEATHS)
                    self.breaks(promise + ", controllers restarted, known" * bool(restarted), due,
                                f"{name}, for {until - due:.1f} s")

    def check_caps(self):
        """Only the sockets that were read from afterwards are counted, since a server notices an end late."""
        for node in ROVERS:
            sockets = [held for held in self.sockets.values() if held["node"] == node and "last_read" in held
                       and held["address"] not in (address_of(node), held["to"])]  # Its own calls pass no gate.
            lasting = [held for held in sockets if held["last_read"] > held["t"] + 1]
            for held in sockets:
                at = held["t"]
                caps = {change["state"]["backends"][node]["cap"] for change in self.between(at - SPREADS_S - 1, at)}
                if 0 in caps or self.faults(at - SPREADS_S, at + 1, node, ["pause"]):
                    continue
                self.figures["accepted_under_a_cap"] += 1
                if (count := sum(each["t"] < at and each["last_read"] > at + 1 for each in lasting)) >= max(caps):
                    down = self.faults(at - SPREADS_S, at, (node, gate_of(node)))
                    self.breaks("N12 over its cap" + ", in a fault" * bool(down), at,
                                f"{held['socket']} beside {count}, with a cap of {max(caps)}")

    def check_relays(self):
        """While a backend's direct way is cut, some of its waiting phones of each family must be answered."""
        for fault in self.faults(0, NEVER, "backend", ["lose"]):
            node, start, end = fault["node"], fault["struck"], fault["t"] - 0.5
            if end < start + 8 or len(self.faults(start - 2, end, (node, gate_of(node)))) > 1:
                continue
            for family in ".:":
                calls = [call for call in self.calls.values() if call["node"] == node and family in call["to"]]
                waiting = [call for call in calls if call["ended"] > end and call["sockets"][0]["until"] > end
                           and any(start < read["t"] < start + 2 for read in call["read"])]
                self.figures["relays_judged"] += len(waiting) >= 5
                if len(waiting) >= 5 and not any(start + 0.2 < got["t"] < end for call in calls for got in call["got"]):
                    self.breaks("N3 replies not relayed", start, f"{len(waiting)} such as {self.describe(waiting[0])}")

    def check_explanation(self, request):
        call = self.calls[request["call"]]
        if not any(got["t"] < request["began"] for got in call["got"]) or call["got"][-1]["t"] < request["t"] + 0.5:
            return
        self.figures["explained"] += 1
        flows = request["answer"]["flows"]
        holders = [holder["address"] for flow in flows for holder in flow["holders"]]
        unsure = any(flow["silent_gates"] for flow in flows) or self.faults(request["began"] - 2, request["t"]) or any(
            each["state"]["backends"][call["node"]]["state"] == "out"
            for each in self.between(request["began"] - 3, request["t"]))
        if holders != [address_of(call["node"])] and (holders or not unsure):
            self.breaks("A12 wrong explanation", request["t"], f"{holders}: {self.describe(call)}")

    def check_backends(self, request, states):
        listed = {entry["address"]: entry for entry in request["answer"]["backends"]}
        for node in NODES:
            entry, allowed = listed.get(address_of(node)), [state["backends"][node] for state in states]
            shown = entry and {"state": entry["state"], "weight": entry["weight"], "pool": entry["pool"],
                               "cap": entry["max_connections"] or 0}
            if shown and entry["held"] and any(each["state"] == "out" for each in allowed):
                continue
            if not shown and "eviction" not in self.entries["run"][0]["run"]["without"] and any(
                    fault["t"] - fault["began"] > 5 and silences(fault["action"], fault["words"])
                    for fault in self.faults(request["t"] - 10, request["t"], node)):
                continue  # A slow lab has kept it silent for long enough.
            if shown not in allowed and (shown or not any(each["state"] in ("leaving", "out") for each in allowed)):
                self.breaks("B11/A1 wrong list of backends", request["t"], f"{node} is {shown}, not one of {allowed}")

    def check_services(self, request, states):
        for site in SITES:
            names = {state["services"][site]["name"] for state in states if site in state["services"]}
            entry = next((entry for entry in request["answer"]["services"] if entry["name"] in names), None)
            removals = [each for each in self.removals[site]
                        if each["began"] < request["t"] and request["began"] < each["undone"]]
            stage = entry["state"] if entry else "gone"
            least_s = {"closing": 0, "gone": CLOSING_S}.get(stage)
            if least_s is not None and all(site in state["services"] for state in states) and not any(
                    each["deadline"] + least_s <= request["t"] for each in removals):
                self.breaks("N28 removal too early", request["t"], f"{site} is {stage}")
            if not entry:
                continue
            shown = (entry["ipv4"], entry["ipv6"], stage == "open",
                     {str(each["port"]): (each["open"], each["split"]) for each in entry["listeners"]})
            allowed = [(*SITES[site][:2], not service["removal"],
                        {port: (each["open"] and not service["removal"], each["split"])
                         for port, each in service["ports"].items()})
                       for state in states if (service := state["services"].get(site))]
            if shown not in allowed:
                self.breaks("B11/A1/N29 wrong list of services", request["t"],
                            f"{site} is {shown}, not one of {allowed}")

    def check_api(self):
        hashes, answered = {}, []
        for request in self.entries["api"]:
            answer, at = request["answer"], request["t"]
            if request["status"] == 200 and "call" in request:
                self.check_explanation(request)
            if request["status"] != 200 or "version" not in answer or self.is_recovering(at, at):
                continue
            version = answer["version"]["epoch"], answer["version"]["counter"]
            if hashes.setdefault(version, answer["version"]["hash"]) != answer["version"]["hash"]:
                self.breaks("B11/P1 two sets of one version", at, str(answer["version"]))
            if answer.get("stale"):
                continue
            before = next((newest for time_, newest in reversed(answered) if time_ < request["began"]), (0, 0))
            if version < before:
                self.breaks("A1/P5 older version", at, f"{request['controller']} gave {version} after {before}")
            answered.append((at, max(version, answered[-1][1] if answered else version)))
            check = {"/v1/backends": self.check_backends, "/v1/services": self.check_services}.get(request["path"])
            if check:
                self.figures["listings"] += 1
                check(request, [change["state"] for change in self.between(request["began"], at)])
        for request in self.entries["api"]:
            if request.get("last") and "log" in request["answer"]:
                logged = {(entry["epoch"], entry["counter"]) for entry in request["answer"]["log"]}
                for change in self.entries["change"]:
                    version = change["answer"].get("version")
                    if version and (version["epoch"], version["counter"]) not in logged \
                            and not self.is_recovering(change["t"], NEVER):
                        self.breaks("A13 not in the log", change["t"], str(change["body"]))
        for entry in self.entries["refused"]:
            self.figures["refused"] += 1
            if entry["status"] != 409 and not self.is_recovering(entry["t"], entry["t"]):
                self.breaks("A3 wrong status", entry["t"], f"{entry['status']} {entry['answer']} for {entry['body']}")

    def check_spread(self):
        newest, made = {}, [change for change in self.entries["change"] if change["answer"]]
        for entry in self.entries["holds"]:
            node, at = entry["node"], entry["began"]
            due = [change for change in made
                   if change["t"] + SPREADS_S < at and change["answer"]["version"]["counter"] > entry["counter"]]
            if self.is_recovering(-NEVER, at):  # Counters of different epochs cannot be compared.
                break
            if due and not self.faults(at - 3.5, at, node, [*DEATHS, "pause"]):
                self.breaks("B12/P4 late change", at, f"{node} lacks one that is {at - due[0]['t']:.1f} s old")
            counter, since = newest.get(node, (0, 0))
            if entry["counter"] < counter and not self.faults(since - 1, at, node, DEATHS):
                self.breaks("P5 older set", at, node)
            newest[node] = entry["counter"], at

    def check_shares(self):
        bursts = collections.defaultdict(list)
        for call in self.calls.values():
            if call["habit"] == "burst" and call["node"]:
                bursts[call["to"], call["to_port"]].append(call)
        for door, burst in bursts.items():
            [change, *later] = self.between(burst[0]["t"] - SPREADS_S, NEVER)
            landed, backends = collections.Counter(call["node"] for call in burst), change["state"]["backends"]
            for node, backend in backends.items() if not later and door in change["doors"] else ():
                pool = sum(each["weight"] for each in backends.values() if each["pool"] == backend["pool"])
                due = len(burst) * change["doors"][door].get(backend["pool"], 0) / 100 * backend["weight"] / pool
                self.figures["shares_judged"] += due > 0
                if abs(landed[node] - due) > max(0.1 * due, 4.5 * math.sqrt(due)):
                    self.breaks("B14/N26 share", burst[0]["t"],
                                f"{node} got {landed[node]} of a due {due:.0f} at {door}")

    def check(self):
        for call in self.calls.values():
            for check in self.check_bytes, self.check_end, self.check_heirs, self.check_waits, self.check_blocks:
                check(call)
        for entry in self.entries["garbage"]:
            self.breaks("C1 garbage read", entry["t"], f"{entry['socket']}: {entry['text']}")
        for entry in self.entries["crash"]:
            self.breaks("a node ended by itself", entry["t"], entry["text"])
        for check in (self.check_drains, self.check_caps, self.check_relays, self.check_api, self.check_spread,
                      self.check_shares, self.check_rebalances):
            check()
        return self


def judge(folder):
    record = Record(load(folder)).check()
    for promise, cases in sorted(record.broken.items()):
        print(f"BROKEN {promise}: {len(cases)}", *cases[:4], sep="\n    ")
    entries = record.entries
    doubts = [entry["text"] for entry in entries["trouble"]]
    if len(entries["finished"]) != 3 or len(entries["got"]) < 1000 or len(entries["change"]) < 20:
        doubts.append("the phones or the operator did too little, or did not finish")
    for doubt in doubts:
        print("DOUBT", doubt)
    code = 1 if record.broken else 2 if doubts else 0
    print(json.dumps({"verdict": ["held", "broke", "none"][code], **entries["run"][0]["run"],
                      "calls": len(record.calls),
                      "answers": len(entries["got"]), "faults": len(entries["fault"]), "floods": len(entries["flood"]),
                      "second_answers": len(entries["second answer"]),
                      "changes": collections.Counter(change["body"]["op"] for change in entries["change"]),
                      **record.figures,
                      "broken": {promise: len(cases) for promise, cases in sorted(record.broken.items())}}))
    return code


def doctor(folder):
    """Each alteration of a kept record must add the breach that it stands for."""
    entries = load(folder)
    record = Record(entries).check()
    call = next(call for call in record.calls.values() if len(call["got"]) > 3 and call["leaving"]
                and call["node"] in ANCHORS and not call["caller"]
                and not record.ending(call, NEVER) and not record.faults(call["t"] - 5, call["ended"], call["node"]))
    name, other = call["call"], next(node for node in NODES if node != call["node"])

    def altered(what, fields, **key):
        return [{**entry, **fields} if entry["e"] == what and key.items() <= entry.items() else entry
                for entry in entries]

    def without(*kinds):
        return [entry for entry in entries if not (entry["e"] in kinds and entry.get("call") == name)]

    def with_changes(edit):
        return [edit(copy.deepcopy(entry)) if entry["e"] == "change" and entry["t"] > record.start + 5 else entry
                for entry in entries]

    def never_moved(change):
        for index, node in enumerate(NODES):
            change["state"]["backends"][node]["pool"] = POOLS[index % 3]
        return change

    def never_split(change):
        for service in change["state"]["services"].values():
            for listener in service["ports"].values():
                listener["split"] = {"default": 100}
        return change

    def closed(change):
        change["state"]["services"]["default"]["ports"]["5222"]["open"] = False
        return change

    def setting(node, **terms):
        return lambda change: change["state"]["backends"][node].update(terms) or change

    def outweighing(change):
        for node in {held["node"] for held in record.sockets.values() if held.get("how") == "ECONNABORTED"
                     and any(0 < held["gone"] - each["began"] < 4 for each in record.entries["rebalance"])}:
            change["state"]["backends"][node]["weight"] = 1000
        return change

    def later(op, field):
        return lambda change: {**change, "body": {**change["body"],
                                                  field: 1000}} if change["body"]["op"] == op else change

    never_closed = [entry for entry in entries if entry.get("how") != "ECONNABORTED"]
    cases = {
        "C1 read twice": entries + [call["read"][0]], "C1 wrong answer": altered("got", {"right": False}, call=name),
        "C10/N24 wrong address": altered("accept", {"to": V4 + "99"}, socket=call["sockets"][0]["socket"]),
        "B15/B18 stray": entries + [{"e": "seen", "t": call["t"] + 1, "call": name, "node": other}],
        "B1-B6/C1/N27 reset": without("leaving", "end") + [{**call["end"][0], "how": "ECONNRESET"}],
        "C1 hung": without("leaving", "end") + [{**call["end"][0], "how": "hung"}],
        "N25/N26 wrong pool": with_changes(never_moved), "B11/A1/N29 wrong list of services": with_changes(never_split),
        "N28/C11 new connection at a closed door": with_changes(closed),
        "B7/D1 new on draining": with_changes(setting(NODES[0], state="draining")),
        "B9/D2 open past the deadline": never_closed, "N28 open past a service's deadline": never_closed,
        "N12 over its cap": with_changes(setting(NODES[4], cap=2)),
        "B11/A1 wrong list of backends": with_changes(setting(NODES[2], weight=9)),
        "B8/D2/D4 reset in a drain": with_changes(later("drain", "deadline_s")),
        "N28 removal too early": with_changes(later("remove_service", "deadline_s")),
        "N10 rebalanced under its share": with_changes(outweighing),
        "N32 passed a block": with_changes(later("block", "for_s")), "B14/N26 share": with_changes(never_split)}

    def count(broken, promise):
        return sum(len(found) for name, found in broken.items() if name.startswith(promise))

    missed = []
    for promise, changed in cases.items():
        more = count(Record(changed).check().broken, promise) - count(record.broken, promise)
        print(f"{'seen' if more > 0 else 'MISSED':7}{promise}: {more}")
        missed += [promise] * (more <= 0)
    print(json.dumps({"alterations": len(cases), "missed": missed}))
    return 1 if missed else 0


def lead_backends_out(program, lab):
    """The lab's router answers only phones, so the backends' calls leave by a link to the phones' NAT."""
    def shell(node, script):
        return [program, "exec", "--dir", lab, node, "--", "sh", "-ec", script]

    link = "ip address add 169.254.7.%d/30 dev out0; ip link set out0 up; ip route add %s/24 via 169.254.7.%d"
    with subprocess.Popen(shell("phone", "echo $$; read go; " + link % (2, "10.128.0.0", 1)), stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as nat:
        subprocess.run(shell("router:0", f"ip link add out0 type veth peer out0 netns {int(nat.stdout.readline())}; "
                             + link % (1, V4 + "0", 2)), check=True)
        nat.communicate(b"\n")


def run(program, seed, seconds, *flags):
    options, seed = dict(zip(flags[::2], flags[1::2])), int(seed)
    draw, keep, sabotaged = random.Random(f"{seed} plan"), options.pop("--keep", None), options.pop("--sabotage", None)
    net = options.pop("--net", ["clean", "lossy", "messy", "wild"][seed % 4])
    drawn = [part for part, odds in (("faults", 0.12), ("reboots", 0.3), ("floods", 0.5), ("caps", 0.5),
                                     ("balancing", 0.5), ("late-calloffs", 0.5), ("recoveries", 0.6), ("eviction", 0.7),
                                     ("overlaps", 0.4))
             if draw.random() < odds]
    without = options.pop("--without", ",".join(drawn)).split(",")
    options.setdefault("--engine", "udp" if seed % 5 == 0 else "xdp")
    folder = Path(keep or tempfile.mkdtemp(prefix="services-")).resolve()
    folder.mkdir(parents=True, exist_ok=not keep)
    lab, me, log = folder / "lab", [sys.executable, str(Path(__file__).resolve())], Log(folder, "faults")
    plan = {"seed": seed, "net": net, "without": without, "calm": draw.choice([1, 1, 2]),
            "firewalls": [] if "firewalls" in without else draw.sample(NODES, BACKENDS // 2),
            "rest_s": draw.choice([0.1, 1.2, 1.2, 3]), "longest_fault_s": draw.choice([12, 12, 40])}
    publish(folder, "plan", plan)
    old, new = options.pop("--upgrade-from", None), Path(program).resolve().with_name("hover")
    program = shutil.copy(program, folder)
    install(folder, old or new)
    if old:
        (folder / "old").touch()

    def hover_lab(command, *words):
        return subprocess.run([program, command, "--dir", lab, *map(str, words)], check=True, capture_output=True,
                              text=True, timeout=120)

    path = {"clean": [], "lossy": ["--rtt-ms", 20, "--loss", 0.02], "messy": ["--rtt-ms", 20],
            "wild": ["--rtt-ms", 120, "--loss", 0.03]}[net]
    hover_lab("up", "--balancers", BALANCERS, "--backends", BACKENDS, "--serve", f"exec {' '.join(me)} serve {folder}",
              *path, *(word for pair in options.items() for word in pair))
    try:
        for node in "phone", "phone-no-timestamps":
            hover_lab("exec", node, "--", "sh", "-ec", f"nft '{NAT}'; {PATIENCE % 2000} net.ipv4.ip_forward=1 "
                      "net.ipv6.conf.all.forwarding=1")
        lead_backends_out(program, lab)
        if net == "wild":  # As an iPhone's keepalives have none, some phones' bare ACKs lose their timestamps.
            hover_lab("exec", "phone", "--", "nft", "table inet bare { chain out { type filter hook output priority 0; "
                      "tcp sport & 7 == 1 tcp flags == ack meta length < 120 reset tcp option timestamp; }; }")
        hover_lab("exec", "operator", "--", *me, "set-up", folder)
        log("run", run={"seed": seed, "seconds": float(seconds), "net": net, "without": ",".join(without),
                        "rest_s": plan["rest_s"], **options})
        publish(folder, "plan", {**plan, "faults_end": now() + float(seconds)})
        roles = [(node, role) for node in ("phone", "phone-no-timestamps")
                 for role in ["phones"] + ["slow-phones"] * ("nat" not in without)] + [("operator", "operate")]
        actors = [subprocess.Popen([program, "exec", "--dir", lab, node, "--", *me, role, folder])
                  for node, role in roles]
        if sabotaged:
            threading.Thread(target=sabotage, args=(hover_lab, sabotaged)).start()
        time.sleep(2)
        if old:
            install(folder, new)
            upgrade(hover_lab, folder, log)
        make_faults(hover_lab, me, folder, log)
        for actor in actors:
            actor.wait(timeout=SETTLE_S + LAST_WORD_S + SHARE_S + 90)
        for line in (lab / "logs/lab.log").read_text().splitlines() if (lab / "logs/lab.log").exists() else []:
            if "by itself" in line:
                log("crash", text=line)
        log("over")
    finally:
        hover_lab("down")
        os.unlink(program)
        shutil.rmtree(lab / "disks", ignore_errors=True)
        shutil.rmtree(lab / "old-disks", ignore_errors=True)
    try:
        return judge(folder)
    finally:
        if not keep:
            shutil.rmtree(folder)


def main(role, *arguments):
    roles = {"serve": lambda folder: asyncio.run(serve(folder)), "phones": lambda folder: asyncio.run(phones(folder)),
             "set-up": lambda folder: Operator(folder).set_up(), "operate": lambda folder: Operator(folder).operate(),
             "slow-phones": slow_phones, "flood": flood, "judge": judge, "doctor": doctor}
    return roles[role](*arguments) if role in roles else run(role, *arguments)


if __name__ == "__main__":
    try:
        sys.exit(main(*sys.argv[1:]))
    except Exception as failure:  # A run that could not be made is no verdict.
        traceback.print_exc()
        print(getattr(failure, "stderr", None) or "", file=sys.stderr)
        print(json.dumps({"verdict": "none", "why": repr(failure)[:200]}))
        sys.exit(2)
