"""Upgrades a live fleet of 0.6.0, which is already in format 2, to this build's package."""

import time

import pytest

import hosts
from hosts import BACKENDS, OPERATOR, Phones
from releases import Upgrade
from test_upgrade import (BOTH_ENGINES, FIREWALL, GATES_FIRST, GATES_LAST, add_phones, handshakes_in_flight, sockets_on,
                          steps)

site = hosts.site


@pytest.fixture
def fleet(site, request):
    """All backends but the last have a firewall. They also serve a second service, and a prefix is blocked."""
    for host in BACKENDS[:-1]:
        site.sh(host, FIREWALL)
    fleet = Upgrade(site, getattr(request, "param", ""), version="0.6.0")
    site.type(hosts.manual()["Add a second service"][0].split("ssh $ROUTER")[0])  # The balancers announce its address.
    site.hover("service add media --ipv4 192.0.2.11 --ports 1883 --pool default")
    site.hover("block add 203.0.113.0/24 --for-s 3600")
    return fleet


def test_no_connection_notices_the_upgrade(site, fleet):
    """A drain runs all the while, and each step meets handshakes in flight and connections that both releases made."""
    held = Phones(site)
    add_phones(site, held, 20)
    site.hover(f"backend drain {BACKENDS[0]} --deadline-s 3600")
    began, drained = time.monotonic(), sockets_on(site, BACKENDS[0])
    assert drained

    for host, role in steps(GATES_LAST):
        with handshakes_in_flight(site):
            fleet.roll(host, role, fleet.new)
        add_phones(site, held, 1)
        held.ask("check")
        assert sockets_on(site, BACKENDS[0]) == drained
        left_s = 3600 - (time.monotonic() - began)
        assert site.hover("backend list")["backends"][0]["drain_left_s"] == pytest.approx(left_s, abs=5)
    site.sh(OPERATOR, f"dpkg --install {fleet.new}/windhover_*.deb")
    assert [each["name"] for each in site.hover("service list")["services"]] == ["default", "media"]
    assert [each["prefix"] for each in site.hover("block list")["prefixes"]] == ["203.0.113.0/24"]


def test_the_manual_upgrades_the_fleet(site, fleet):
    phones = Phones(site)
    phones.ask("churn 30")
    add_phones(site, phones, 20)
    for block in f"cd {fleet.new}", *hosts.manual()["Upgrade from 0.5.0"][:2]:
        site.type(block)
    for host, _ in steps(GATES_LAST):
        fleet.assert_runs(host, fleet.new)
    add_phones(site, phones, 5)
    phones.ask("check")
    phones.ask("churn 0")


@BOTH_ENGINES
@pytest.mark.parametrize("roles", [GATES_LAST, GATES_FIRST], ids=lambda roles: f"{roles[0]}s-first")
def test_changes_are_confirmed_and_no_connection_fails_while_versions_are_mixed(site, fleet, roles):
    phones = Phones(site)
    phones.ask("churn 30")
    add_phones(site, phones, 50)
    for index, (host, role) in enumerate(steps(roles)):
        fleet.roll(host, role, fleet.new)
        add_phones(site, phones, 2)
        print(role, host, "is new", phones.ask("check"))
        for change in "drain", "undrain":
            assert site.hover(f"backend {change} {BACKENDS[index % 3 - 1]}")["unconfirmed"] == []
    phones.ask("churn 0")
