"""What the lab's router hears of a balancer."""

import time

import pytest

from conftest import eventually

ENGINES = pytest.mark.parametrize("engine", ["udp", "xdp"])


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
