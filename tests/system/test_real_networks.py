"""What real hosts, switches, cards and routers do round a balancer."""

import random
import re
import socket
import statistics
import struct
import subprocess
import time
from collections import Counter

import pytest
import site_kit
from conftest import eventually
from hosts import BACKENDS, BALANCERS, IPV4, IPV6, PHONES, ROUTER
from site_kit import BALANCER
from wire import ETH_P_ALL, SO_RCVBUFFORCE, packets_in

site = site_kit.site
BACKEND = BACKENDS[0]
SECRET = "a client's password"
TIME_TO_FOLLOW_S = 1
KEYS = "".join(f"ip xfrm state add src {source} dst {destination} proto esp spi 7 mode transport "
               f"aead 'rfc4106(gcm(aes))' 0x{'11' * 20} 128\n"
               for source, destination in ((BALANCER, BACKEND), (BACKEND, BALANCER)))
HAS_ESP = subprocess.run(["unshare", "--net", "sh", "-ec", KEYS], capture_output=True).returncode == 0


def serve(site, backends, balancer_options=""):
    site.start(balancer_options)
    for host in backends:
        site.start_gate(host)
    site.operate(f"backend add {' '.join(backends)}")
    eventually(lambda: "is ready" in site.sh(BALANCER, "cat /run/windhover-balancer.log"))
    for address in IPV4, IPV6:
        eventually(lambda: {call.backend for call in site.calls(PHONES, [address] * 20)} == set(backends))


def require_esp(site, host, source, destination, only=""):
    direction = "out" if host == source else "in"
    site.sh(host, f"ip xfrm policy add src {source} dst {destination} {only} dir {direction} "
                  "tmpl proto esp mode transport")


def tap(site, host):
    [made] = site.sockets(host, [socket.AF_PACKET], socket.SOCK_DGRAM, socket.htons(ETH_P_ALL))
    made.bind(("eth0", ETH_P_ALL))
    return made


def in_clear(seen, source):
    return sum(SECRET.encode() in packet and packet[12:16] == socket.inet_aton(source) for packet in seen)


# With no keys, a policy lets nothing pass.
def test_a_balancer_sends_nothing_in_the_clear_against_its_hosts_policy(site):
    serve(site, BACKENDS[:2])
    calls = site.calls(PHONES, [IPV4] * 30)
    require_esp(site, BALANCER, BALANCER, BACKEND, "proto udp dport 6080")
    time.sleep(TIME_TO_FOLLOW_S)
    wire = tap(site, BACKEND)
    for call in calls:
        call.say(SECRET)
    assert {call.hear() for call in calls if call.backend != BACKEND} == {(BACKENDS[1], SECRET)}
    assert in_clear(packets_in(wire, 0.5), BALANCER) == 0
    eventually(lambda: "xdp+threads" in site.operate("status"))
    site.sh(BALANCER, "ip xfrm policy flush")
    assert {call.hear() for call in calls if call.backend == BACKEND} == {(BACKEND, SECRET)}


def test_a_gate_takes_no_clear_tunnel_against_its_hosts_policy(site):
    serve(site, [BACKEND])
    [call] = site.calls(PHONES, [IPV4])
    require_esp(site, BACKEND, "172.31.0.0/16", BACKEND)
    time.sleep(TIME_TO_FOLLOW_S)
    assert call.works(), "a policy for other hosts changes nothing"
    require_esp(site, BACKEND, BALANCER, BACKEND)
    time.sleep(TIME_TO_FOLLOW_S)
    wire = tap(site, BACKEND)
    call.say(SECRET)
    seen = list(packets_in(wire, 0.5))
    assert in_clear(seen, BALANCER) > 0 and in_clear(seen, IPV4) == 0
    site.sh(BACKEND, "ip xfrm policy flush")
    assert call.hear() == (BACKEND, SECRET)


@pytest.mark.skipif(not HAS_ESP, reason="this kernel has no ESP; tools/on_debian_kernel.sh runs one that has")
def test_clients_are_served_through_esp(site):
    serve(site, [BACKEND])
    calls = site.calls(PHONES, [IPV4, IPV6] * 5)
    for host in BALANCER, BACKEND:
        site.sh(host, KEYS)
        require_esp(site, host, BALANCER, BACKEND)
        require_esp(site, host, BACKEND, BALANCER)
    time.sleep(3 * TIME_TO_FOLLOW_S)
    wire = tap(site, BACKEND)
    assert {call.ask(SECRET) for call in calls + site.calls(PHONES, [IPV4, IPV6])} == {(BACKEND, SECRET)}
    assert in_clear(packets_in(wire), BALANCER) == 0


@pytest.mark.parametrize("options", ["", "--interface none"], ids=["xdp", "threads"])
def test_a_balancers_host_that_is_given_the_services_addresses_resets_nobody(site, options):
    site.sh(PHONES, "sysctl net.ipv4.tcp_timestamps=0")
    serve(site, [BACKEND], options)
    calls = site.calls(PHONES, [IPV4, IPV6] * 10)
    # A new process has no tracking entries, so each connection's next packet leaves XDP for a lookup.
    site.sh(BALANCER, "kill -9 $(cat /run/balancer.pid); sleep 0.3; rm /run/windhover-balancer.log")
    site.launch(BALANCER, "balancer", f"--threads 1 {options}")
    eventually(lambda: "is ready" in site.sh(BALANCER, "cat /run/windhover-balancer.log"))
    site.sh(BALANCER, f"ip address add {IPV4} dev eth0; ip address add {IPV6} dev eth0 nodad")
    assert all(call.works() for call in calls + site.calls(PHONES, [IPV4, IPV6]))
    time.sleep(TIME_TO_FOLLOW_S)
    assert "loses packets" not in site.sh(BALANCER, "cat /run/windhover-balancer.log")

    site.sh(BALANCER, "kill -9 $(cat /run/balancer.pid); sleep 0.3; ip link set eth0 xdp off; ip link del hover-in")
    with pytest.raises(ConnectionRefusedError):
        site.calls(PHONES, [IPV4])


@pytest.mark.parametrize("hash_policy", [0, 1], ids=["by-addresses", "by-ports"])
def test_xdp_sends_by_no_gateway_that_probes_do_not_try(site, hash_policy):
    silent = "10.0.1.253"
    serve(site, BACKENDS)
    calls = site.calls(PHONES, [IPV4] * 60)
    site.sh(BALANCER, f"""sysctl net.ipv4.fib_multipath_hash_policy={hash_policy}
        ip neighbour add {silent} lladdr 02:00:00:00:00:fd dev eth0""")
    for host in BACKENDS:
        # With one way for all ports and no peer, only the gateway that works can be the kernel's choice.
        for first, second in (ROUTER, silent), (silent, ROUTER):
            site.sh(BALANCER, f"ip route replace {host} nexthop via {first} nexthop via {second}")
            if ROUTER in site.sh(BALANCER, f"ip route get {host} from {BALANCER} ipproto udp sport 6081 dport 6080"):
                break
    time.sleep(TIME_TO_FOLLOW_S)
    assert all(call.works() for call in calls)
    time.sleep(TIME_TO_FOLLOW_S)
    began = time.monotonic()
    assert all(call.works() for call in calls)
    assert time.monotonic() - began < 3, "half of them would wait for a repeat"
    assert ("other ports are used" in site.operate("status || true")) == (hash_policy == 1)


def test_a_backends_fullest_queue_has_little_more_than_its_share(site):
    """The ports are those on the wire. The card, with 64 queues and any of five keys, is a model."""
    def queue_of(key, fields):
        bits = int.from_bytes(fields, "big")
        hashed = 0
        for bit in range(8 * len(fields)):
            hashed ^= (key >> 288 - bit) * (bits >> 8 * len(fields) - 1 - bit & 1)
        return hashed % 64

    serve(site, [BACKEND])
    wire = tap(site, BACKEND)
    wire.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 64 << 20)
    [raw] = site.sockets(PHONES, [socket.AF_INET], socket.SOCK_RAW, socket.IPPROTO_TCP)
    for port in range(1024, 21024):
        raw.sendto(struct.pack("!HHIIBBHHH", port, site_kit.PORT, 0, 0, 0x50, 2, 0, 0, 0), (IPV4, 0))
        time.sleep(0.001 * (port % 10 == 0))
    flows = Counter(socket.inet_aton(source) + packet[16:24] for packet in packets_in(wire, 0.3)
                    for source in BALANCERS if packet[9] == 17 and packet[40:41] == b"\x45")
    assert flows.total() > 3 * 15000
    ratios = []
    for seed in range(5):
        key, loads = random.Random(seed).getrandbits(320), Counter()
        for fields, packets in flows.items():
            loads[queue_of(key, fields)] += packets
        ratios.append(max(loads.values()) * 64 / loads.total())
    assert statistics.median(ratios) < 1.3, ratios


def test_a_slow_router_is_told_to_wait_less_and_doctor_warns_of_it(site):
    site.sh(ROUTER, f"""echo 'router id {ROUTER}; protocol device {{}}
        protocol bfd {{ interface "*" {{ interval 1 s; multiplier 9; }}; neighbor {BALANCER}; }}' > /run/bird.conf
        bird -c /run/bird.conf -s /run/bird.ctl""")
    site.start()
    site.start_gate(BACKEND)
    site.operate(f"backend add {BACKEND}")
    eventually(lambda: re.search(r"Up .* 1\.000 +3\.000", site.sh(ROUTER, "birdc -s /run/bird.ctl show bfd sessions")))
    eventually(lambda: "WARN   BFD: a router would take 3 s" in site.sh(BALANCER, "hover doctor", check=False))
