"""What the lab's router hears of a balancer."""

import socket
import time

import pytest
from scapy.layers.inet import IP, TCP

from conftest import eventually
from wire import Wire, packets_in

ENGINES = pytest.mark.parametrize("engine", ["udp", "xdp"])
BFD_PORT = 4784


def stays_in(fleet, address, seconds):
    for _ in range(int(seconds / 0.01)):
        assert address in fleet.ecmp()
        time.sleep(0.01)


@ENGINES
def test_a_balancer_is_in_ecmp_by_its_hellos_and_only_while_its_process_runs(lab, engine):
    fleet = lab(backends=1, engine=engine)
    address = fleet.address("balancer:0")
    fleet.exec("router:0", "nft", "add table ip deaf; add chain ip deaf in { type filter hook input priority 0; }; "
               "add rule ip deaf in udp dport 6081 drop")
    stays_in(fleet, address, 1)
    fleet.do("pause", "balancer:0", "for_s=3")
    eventually(lambda: address not in fleet.ecmp())
    eventually(lambda: address in fleet.ecmp())


def test_a_balancer_that_forwards_in_xdp_stays_in_ecmp_through_a_short_stall(lab):
    fleet = lab(backends=1, engine="xdp")
    address = fleet.address("balancer:0")
    eventually(lambda: address in fleet.ecmp())
    ecmp = fleet.dir / "ecmp-0"
    written = ecmp.stat().st_mtime_ns
    fleet.do("pause", "balancer:0", "for_s=0.5")
    time.sleep(1.5)
    assert ecmp.stat().st_mtime_ns == written


def sender(wire, tunnelled):
    """Returns what hands the first balancer a packet."""
    if tunnelled:
        return lambda packet: wire.send(0, packet)
    device = wire.lab.sh("router:0", f"ip route get {wire.balancers[0]}").split()[2]
    [link] = wire.sockets("router:0", 1, socket.AF_PACKET, socket.SOCK_DGRAM)
    return lambda packet: link.sendto(packet, (device, 0x0800, 0, 0, bytes([2, 0, 0, 0, 0, 2])))


@pytest.mark.parametrize("tunnelled", [True, False], ids=["tunnel", "plain"])
def test_a_late_hello_costs_no_packet(lab, tunnelled):
    """XDP repeats its last answer in the frame of a phone's packet, which must arrive all the same."""
    fleet = lab(balancers=3, backends=1, engine="xdp")
    wire = Wire(fleet)
    with wire.to_close:
        wire.puppet().connect(0)
        # XDP knows this router's frames by their source address.
        phone, send = "100.64.1.1" if tunnelled else fleet.address("router:0"), sender(wire, tunnelled)
        # With a wrong checksum it gets as far as the backend, and leaves nothing there.
        syn = bytes(IP(src=phone, dst=wire.services[False]) / TCP(dport=wire.port, chksum=1) / bytes(100))
        fleet.exec("router:0", "nft",
                   "add table ip late; add chain ip late out { type filter hook output priority 0; }; "
                   f"add rule ip late out ip daddr {wire.balancers[0]} udp dport {BFD_PORT} drop")
        backend, fabric = wire.new_tap("backend:0"), wire.new_tap("router:0")
        balancer, sent, answers = socket.inet_aton(wire.balancers[0]), 0, 0
        while answers < 6:
            assert (sent := sent + 1) < 65536, f"only {answers} answers were repeated"
            send(syn[:20] + sent.to_bytes(2) + syn[22:])
            answers += sum(each[12:16] == balancer and each[22:24] == BFD_PORT.to_bytes(2)
                           for each in packets_in(fabric, 0.0001))

        arrived = {int.from_bytes(packet[at + 8:at + 10]) for packet in packets_in(backend, 2)
                   if (at := packet.find(syn[12:20])) > 0}
        assert set(range(1, sent + 1)) - arrived == set()
