"""Switches a backend's stateful firewall off and on under open connections, some of which pass no gate."""

import collections
import contextlib
import os
import random
import socket
import struct
import threading
import time
from typing import Any

from conftest import eventually
from hosts import BACKENDS, IPV4, IPV6, PHONES, ipv6_of
from site_kit import PORT, site  # noqa: F401

HOST = BACKENDS[0]
FIREWALL = """table inet host { chain input { type filter hook input priority 0; policy drop;
  ct state established,related accept; ct state invalid drop; iif lo accept; ip saddr 10.0.0.0/8 accept;
  meta l4proto ipv6-icmp accept; tcp dport 5222 accept; }; }"""
SEED, OLD, SECONDS = int(os.environ.get("SEED", 1)), os.environ.get("OLD_HOVER"), 30


def serve(connection: socket.socket) -> None:
    with connection, contextlib.suppress(OSError, ValueError):
        for line in connection.makefile("rb"):
            connection.sendall(b"x" * int(line.split()[0]) + b"\n")


def ask(phone: socket.socket, up: int, down: int) -> Any:
    phone.sendall(b"%d " % down + b"y" * up + b"\n")
    while not (data := phone.recv(1 << 20)).endswith(b"\n"):
        if not data:
            raise EOFError


def test_switching(site: Any) -> None:  # noqa: F811
    site.start()
    [listener] = site.sockets(HOST, [socket.AF_INET6])
    listener.bind(("::", PORT))
    listener.listen(500)

    def accept() -> None:
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=serve, args=[listener.accept()[0]], daemon=True).start()

    def start_gate(program: Any) -> Any:
        site.sh(HOST, f"""kill $(cat /run/gate.pid) || true; sleep 0.5; {program} gate --address {HOST} \
            --state-dir /mnt/gate-{HOST} > /run/windhover-gate.log 2>&1 & echo $! > /run/gate.pid""")
        eventually(lambda: "is up" in site.sh(HOST, "cat /run/windhover-gate.log"), 60)

    threading.Thread(target=accept, daemon=True).start()
    site.start_gate(HOST, ports=[])
    if OLD:
        start_gate(OLD)
    site.operate(f"backend add {HOST} --wait")
    site.sh(PHONES, "sysctl -e net.ipv4.tcp_rto_max_ms=2000 net.ipv4.tcp_max_tw_buckets=0 net.ipv4.tcp_retries2=100 "
                    f"net.ipv4.tcp_timestamps={SEED % 2}")
    end = time.monotonic() + SECONDS
    fates: collections.Counter[Any] = collections.Counter()

    def call(number: int) -> None:
        draw, address = random.Random(f"{SEED} {number}"), [IPV4, IPV6, HOST, ipv6_of(HOST)][number % 4]
        kind = "gate" if number % 4 < 2 else "plain"
        while time.monotonic() < end:
            [phone] = site.sockets(PHONES, [socket.AF_INET6 if number % 2 else socket.AF_INET])
            phone.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            port, stage = 2000 + number * 100 + (0 if number % 8 < 4 else draw.randrange(100)), "dialling"
            phone.bind(("", port))
            phone.settimeout(20)
            try:
                phone.connect((address, PORT))
                until = min(end + 1, time.monotonic() + draw.expovariate(1 / 5))
                while stage == "dialling" or time.monotonic() < until:
                    ask(phone, *draw.choices([200, 5_000, 300_000], [20, 3, 1], k=2))
                    stage = "open"
                    time.sleep(draw.expovariate(4))
                fates[kind, "done"] += 1
            except TimeoutError:
                fates[kind, f"hung {stage}"] += 1
                print(kind, stage, port, site.sh(HOST, f"grep 'port={port} ' /proc/net/nf_conntrack; "
                                                       f"ss -Htni dport = {port}", check=False))
            except (OSError, EOFError) as error:
                fates[kind, f"{type(error).__name__} {stage}"] += 1
            if draw.random() < 0.4:
                phone.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            phone.close()
            time.sleep(draw.uniform(0.05, 0.5))

    callers = [threading.Thread(target=call, args=[number]) for number in range(64)]
    for caller in callers:
        caller.start()
    draw, is_old = random.Random(SEED), OLD
    while time.monotonic() < end - 8:
        for rules in "", FIREWALL:
            site.sh(HOST, f"nft 'flush ruleset; {rules}'")
            time.sleep(draw.uniform(0.5, 4))
            if is_old and time.monotonic() > end - 20:
                is_old = start_gate("hover")
    for caller in callers:
        caller.join()
    print("FATES", sorted(fates.items()))
