"""I6, L8. A small site starts gates on its balancers' hosts, at addresses of their own. A gate makes the service's
address local there, so the balancer withdraws. In the control the gates are not started."""

import re

import pytest

import hosts
from conftest import eventually
from hosts import BALANCERS, IPV4, IPV6, NEW_FLEET, PHONES, Phones
from networks_kit import BALANCER, TRIGGER, calls, faults

site = hosts.site
GATES = {host: f"10.0.1.{number}" for number, host in enumerate(BALANCERS, 201)}


def move_in_gates(site):
    for host, address in GATES.items():
        site.sh(host, f"""ip address add {address}/24 dev eth0
            printf 'listener 1883\\nallow_anonymous true\\n' > /run/broker; mosquitto -d -c /run/broker
            echo GATE_OPTIONS=--address {address} >> /etc/windhover/node.env; systemctl start windhover-gate""")
    site.type(f"hover backend add {' '.join(GATES.values())} --wait; hover backend drain $BACKENDS")


@pytest.mark.parametrize("options", ["", "--interface none"], ids=["xdp", "threads"])
@TRIGGER
def test_a_balancer_and_a_gate_share_a_host(site, trigger, options):
    site.follow(*NEW_FLEET[:2])
    for host in BALANCERS:
        site.sh(host, f"echo BALANCER_OPTIONS={options} >> /etc/windhover/node.env")
    site.follow(*NEW_FLEET[2:])
    eventually(lambda: site.next_hops() == [3, 3])
    phones = Phones(site)
    phones.ask("talk 30")
    if trigger:
        move_in_gates(site)
    site.sh(PHONES, "sysctl net.ipv4.tcp_timestamps=0")
    found = calls(site, 50, IPV4, IPV6)
    phones.ask("check")
    if trigger:
        metrics = site.sh(BALANCER, f"curl -sS http://{GATES[BALANCER]}:6083/metrics")
        assert re.search(r"^hover_gate_delivered_packets_total [1-9]", metrics, re.M)
    assert (found, site.next_hops()) == ({"works": 100}, [3, 3]), f"BROKEN: {faults(site, BALANCER)}"


def test_phones_that_come_by_a_gates_own_host_outlive_its_process(site):
    site.follow(*NEW_FLEET[:2])
    site.sh(BALANCER, "echo BALANCER_OPTIONS=--interface none >> /etc/windhover/node.env")
    site.follow(*NEW_FLEET[2:])
    eventually(lambda: site.next_hops() == [3, 3])
    move_in_gates(site)
    phones = Phones(site)
    phones.ask("talk 60")
    site.sh(BALANCER, "systemctl stop windhover-gate")
    failures = phones.tell("check")["failures"]
    assert not failures, f"BROKEN: {failures}"
