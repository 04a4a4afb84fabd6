"""Upgrades docs/deploy.md's fleet from an older package to this build's, node by node, and then takes it back.

    OLD_PACKAGE=windhover_0.1.0_amd64.deb pytest tests/system/upgrade_from_release.py
"""

import os
import shutil

import pytest

import hosts
from conftest import eventually
from hosts import BACKENDS, BALANCERS, CONTROLLERS, NEW_FLEET, Phones

site = hosts.site


@pytest.mark.parametrize("options", ["", "--interface eth0"], ids=["sockets", "xdp"])
def test_no_connection_fails_while_versions_are_mixed(site, options):
    offered = next(site.folder.glob("windhover_*.deb"))
    old, new = os.environ["OLD_PACKAGE"], shutil.copy(offered, site.folder / "new")
    shutil.copy(old, offered)
    site.follow(*NEW_FLEET[:2])
    site.imitate_network_cards()
    for host in BALANCERS:
        site.sh(host, f"echo BALANCER_OPTIONS={options} >> /etc/windhover/node.env")
    site.follow(*NEW_FLEET[2:])
    eventually(lambda: site.next_hops() == [3, 3])
    phones = Phones(site)
    for crowd in "talk 30", "idle 30":
        phones.ask(crowd)

    for package in new, old:
        for index in range(3):
            for role, nodes in ("controller", CONTROLLERS), ("balancer", BALANCERS), ("gate", BACKENDS):
                site.sh(nodes[index], f"dpkg --install {package}; systemctl restart windhover-{role}")
                eventually(lambda: "FAULT" not in site.sh(nodes[index], "hover doctor", check=False))
                phones.ask("talk 2")
                phones.ask("check")
            for change in "drain", "undrain":
                assert site.hover(f"backend {change} {BACKENDS[index - 1]}")["unconfirmed"] == []
