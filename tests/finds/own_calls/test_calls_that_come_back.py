"""The fleet sends a host's own call, or its container's, back to that host. The only backend gets every one."""

import contextlib
import socket
import threading
import time

import pytest

from boxes_kit import add_box
from conftest import eventually
from gate_kit import fates
from hosts import BACKENDS, IPV4, IPV6, PHONES, ROUTER
from site_kit import PORT, STRICT_FIREWALL, site  # noqa: F401

HOST = BACKENDS[0]
BOTH = [IPV4, IPV6] * 3
UFW = f"""iptables -N ufw-not-local
    iptables -A ufw-not-local -m addrtype --dst-type LOCAL -j RETURN; iptables -A ufw-not-local -j DROP
    iptables -A INPUT -i lo -j ACCEPT; iptables -A INPUT -m conntrack --ctstate RELATED,ESTABLISHED -j ACCEPT
    iptables -A INPUT -j ufw-not-local; iptables -A INPUT -p tcp ! --dport {PORT} -j DROP"""


def serve(site):  # noqa: F811
    site.start()
    site.start_gate(HOST)
    site.operate(f"backend add {HOST} --wait")


@pytest.mark.parametrize("nat", ["masquerade fully-random", "accept"], ids=["masqueraded", "routed"])
def test_they_open_without_a_timeout_and_outlive_the_gates_process(site, nat):  # noqa: F811
    add_box(site, HOST, "net.ipv4.conf.all.forwarding=1 net.ipv6.conf.all.forwarding=1")
    site.sh(HOST, f"""ip address add fd00::1/64 dev boxes nodad; nft delete table ip boxes; {STRICT_FIREWALL}
        nft 'table inet boxes {{ chain out {{ type nat hook postrouting priority 100; iifname boxes {nat}; }}
          chain through {{ type filter hook forward priority 0; policy drop;
            iifname boxes ct state new,established accept; oifname boxes ct state established accept; }}; }}'""")
    site.sh("box", "ip address add fd00::2/64 dev eth0 nodad; ip route add default via fd00::1")
    site.sh(ROUTER, f"ip route add 172.17.0.0/24 via {HOST}")
    serve(site)
    calls = site.calls("box", BOTH[:2])  # The first finds neighbours.
    began = time.monotonic()
    calls += site.calls(HOST, BOTH * 2) + site.calls("box", BOTH * 2)
    assert time.monotonic() - began < 12, "each has waited for TCP's timer of a second"
    site.sh(HOST, "kill -9 $(cat /run/gate.pid); sleep 0.3")
    assert ({call.backend for call in calls}, fates(calls)) == ({HOST}, {"works": len(calls)})


def accept_some(listener):
    """The gate's health checks call too."""
    with contextlib.suppress(OSError):
        for _ in range(1000):
            listener.accept()[0].close()


def test_a_server_can_bind_the_services_addresses(site):  # noqa: F811
    site.start()
    site.start_gate(HOST, ports=[])
    listeners = site.sockets(HOST, [socket.AF_INET, socket.AF_INET6])
    for listener, address in zip(listeners, BOTH):
        listener.bind((address, PORT))
        listener.listen()
        threading.Thread(target=accept_some, args=[listener], daemon=True).start()
    site.operate(f"backend add {HOST} --wait")
    for caller in PHONES, HOST:
        for call, address in zip(site.sockets(caller, [socket.AF_INET, socket.AF_INET6]), BOTH):
            call.settimeout(5)
            call.connect((address, PORT))


def test_clients_pass_ufws_rule_against_addresses_that_are_not_local(site):  # noqa: F811
    site.sh(HOST, UFW)
    serve(site)
    calls = site.calls(PHONES, [IPV4] * 3) + site.calls(HOST, [IPV4])
    site.sh(HOST, "iptables -D ufw-not-local 1")  # As a reload does.
    eventually(lambda: site.sh(HOST, "iptables -S ufw-not-local").count(f"-d {IPV4}/32") == 1)
    calls += site.calls(PHONES, [IPV4] * 3)
    assert fates(calls) == {"works": 7}


def test_dockers_rule_for_a_published_port_takes_no_client(site):  # noqa: F811
    site.sh(HOST, f"""nft 'table ip docker {{ chain in {{ type nat hook prerouting priority dstnat;
        fib daddr type local tcp dport {PORT} dnat to 172.17.0.2; }}; }}'""")
    serve(site)
    assert fates(site.calls(PHONES, [IPV4] * 3)) == {"works": 3}
