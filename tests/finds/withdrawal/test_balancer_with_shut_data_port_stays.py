"""L8, B5, B18, C7. Routers tunnel to the balancers, and one balancer's firewall drops what comes to its data port. Its
polls and hellos use the control port, so it stays in ECMP with no fault shown. In its threads every phone that hashes
to it hangs, and in XDP every one that needs a lookup. In the control the firewall shuts an unused port."""

import time

import pytest

from balancer_kit import TRIGGER, fates, wired


@pytest.mark.parametrize("engine", ["xdp", "udp"])
@TRIGGER
def test_phones_are_served_while_one_balancers_data_port_is_shut(tmp_path, trigger, engine):
    with wired(tmp_path / "lab", "--engine", engine) as fleet:
        calls = fleet.mixed_calls(40)
        fleet.lab.exec("balancer:0", "nft", "table ip wall { chain in { type filter hook input priority 0; "
                                            f"udp dport {6080 if trigger else 6079} drop; }}; }}")
        time.sleep(5)
        fleet.lab.do("rehash")
        seen = fates(calls, 20)
        assert seen == {"answered": 160}, (f"BROKEN: calls are {seen}, and ECMP holds {fleet.lab.ecmp()}\n"
                                           + fleet.lab.sh("operator", "hover status", check=False))
