"""docs/deploy.md's fleet with stock nginx and Mosquitto on different backends, and nothing configured about health."""

import contextlib
import ctypes
import itertools
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import hosts
from conftest import eventually
from hosts import BACKENDS, IPV4, IPV6, NEW_FLEET, PHONES, ROUTER
from mqtt_phones import packet, text

site = hosts.site
MQTT, HTTP = 1883, 80
DOORS = list(itertools.product((IPV4, IPV6), (MQTT, HTTP)))
BROKER_ONLY, WEB_ONLY, BOTH = BACKENDS
SERVERS = {(BROKER_ONLY, MQTT), (WEB_ONLY, HTTP), (BOTH, MQTT), (BOTH, HTTP)}
GRACE_S = 3


class Visit:
    """One connection, whose server has answered."""

    def __init__(self, door):
        self.connection = socket.create_connection(door, timeout=5)
        self.port = door[1]
        if self.port == MQTT:
            self.exchange(packet(0x10, text("MQTT") + b"\4\2\0\0" + text("")), packet(0x20, b"\0\0"))
        self.ask()

    def exchange(self, request, expected):
        self.connection.sendall(request)
        assert self.connection.recv(4096).startswith(expected)

    def ask(self):
        if self.port == MQTT:
            self.exchange(packet(0xc0, b""), packet(0xd0, b""))
        else:
            self.exchange(b"HEAD / HTTP/1.1\r\nHost: service\r\n\r\n", b"HTTP/1.1 ")


class Town:
    """Phones that stay, and a hundred new ones a second."""

    def __init__(self, site, pool):
        self.site, self.pool = site, pool
        self.visits, self.over = [], threading.Event()

    def keep_visiting(self):
        for door in itertools.cycle(DOORS):
            if self.over.wait(0.01):
                return
            self.visits.append((time.monotonic(), self.pool.submit(lambda door: Visit(door).connection.close(), door)))

    def settle(self):
        """Returns some new connections, by the server that holds them."""
        opened, held = list(self.pool.map(Visit, DOORS * 12)), {}
        for host in BACKENDS:
            rows = [line.split() for line in self.site.sh(host, "ss -Htn state established").splitlines()]
            ends = {(row[2], int(row[3].rsplit(":", 1)[1])) for row in rows}
            for visit in opened:
                address, port = visit.connection.getpeername()[:2]
                if (f"[{address}]:{port}" if ":" in address else f"{address}:{port}",
                        visit.connection.getsockname()[1]) in ends:
                    held.setdefault((host, port), []).append(visit)
        return held

    def failures_from(self, start):
        """Of the phones that come from then until 2 s after that or now, whichever is later."""
        time.sleep(max(0, start - time.monotonic()) + 2)
        due = [visit for began, visit in self.visits if began >= start]
        assert len(due) >= 40
        return [failure for visit in due if (failure := visit.exception())]


@contextlib.contextmanager
def town_in(site):
    def join_the_phones():  # A thread can have a network of its own.
        with open(f"/proc/{site.enter[2]}/root/proc/{process}/ns/net") as network:
            assert ctypes.CDLL(None).setns(network.fileno(), 0) == 0

    process = site.run("cat", f"/mnt/{PHONES}/process").strip()
    with ThreadPoolExecutor(400, initializer=join_the_phones) as pool:
        town = Town(site, pool)
        pool.submit(town.keep_visiting)
        try:
            yield town
        finally:
            town.over.set()


def test_no_new_phone_fails_from_3_s_after_a_fault_and_no_working_server_loses_one(site):
    site.follow(*NEW_FLEET)
    site.sh(WEB_ONLY, "systemctl stop mosquitto; nginx")
    site.sh(BOTH, "nginx")
    site.type(f"hover settings --add-port {HTTP}")
    eventually(lambda: site.next_hops() == [3, 3])

    def block(hook, match):
        return (f"nft 'table inet block {{ chain it {{ type filter hook {hook} priority 0; {match} drop; }}; }}'",
                "nft delete table inet block")

    faults = [  # Where, the fault and its repair, which server it takes out, and whether that keeps its connections.
        (BOTH, ("systemctl kill -s STOP mosquitto", "systemctl kill -s CONT mosquitto"), (BOTH, MQTT), True),
        (BOTH, ("kill -KILL -$(cat /run/nginx.pid)", "nginx"), (BOTH, HTTP), False),
        (ROUTER, block("forward", f"ip daddr {WEB_ONLY} udp dport 6080"), (WEB_ONLY, HTTP), True),
        (BROKER_ONLY, block("input", f"tcp dport {MQTT}"), (BROKER_ONLY, MQTT), True),
    ]
    with town_in(site) as town:
        time.sleep(GRACE_S)
        held = town.settle()
        assert held.keys() == SERVERS

        def ask_all_but(victim):
            for server in held.keys() - {victim}:
                list(town.pool.map(Visit.ask, held[server]))

        for host, (fault, repair), victim, survives in faults:
            site.sh(host, fault)
            assert town.failures_from(time.monotonic() + GRACE_S) == [], fault
            ask_all_but(victim)
            site.sh(host, repair)
            back = eventually(lambda: town.settle().get(victim))
            held[victim] = held[victim] if survives else back
            ask_all_but(None)

        site.type(f"hover backend drain {BROKER_ONLY} --deadline-s 1 --wait")
        site.sh(BROKER_ONLY, "sed -i s/1883/1884/ /etc/mosquitto/conf.d/service.conf; systemctl restart mosquitto")
        deployed = time.monotonic()
        undrain = f"hover backend undrain {BROKER_ONLY} --wait --timeout-s"
        assert "no server listens" in site.type(f"if {undrain} 2; then false; fi")
        assert town.failures_from(deployed) == []
        ask_all_but((BROKER_ONLY, MQTT))
        site.sh(BROKER_ONLY, "sed -i s/1884/1883/ /etc/mosquitto/conf.d/service.conf; systemctl restart mosquitto")
        site.type(f"{undrain} 20")
        eventually(lambda: (BROKER_ONLY, MQTT) in town.settle())
