"""Upgrades a live fleet from the last release's package to this build's, node by node, and takes it back."""

import contextlib
import re
import textwrap
import time

import pytest

import hosts
from conftest import eventually
from hosts import BACKENDS, OPERATOR, PHONES, Phones
from releases import GOLDEN, LAST, NODES, Upgrade

pytestmark = pytest.mark.slow  # They need the last release, which takes minutes to build.
site = hosts.site
GATES_LAST, GATES_FIRST = ("controller", "balancer", "gate"), ("gate", "balancer", "controller")
BOTH_ENGINES = pytest.mark.parametrize("fleet", ["", "--interface none"], ids=["xdp", "threads"], indirect=True)
DEADLINE_S = 60

# It drops a connection whose handshake it has not seen, so only spliced ones can work behind it.
FIREWALL = """
nft 'table inet wall { chain in { type filter hook input priority 0; tcp dport 1883 ct state invalid drop; }; }'
sysctl net.netfilter.nf_conntrack_tcp_loose=0
"""


@pytest.fixture
def fleet(site, request):
    """It runs the last release. All backends but the last have a firewall. They also serve a second service, and a
    prefix is blocked."""
    for host in BACKENDS[:-1]:
        site.sh(host, FIREWALL)
    fleet = Upgrade(site, getattr(request, "param", ""), f"--drain-deadline-s {DEADLINE_S}")
    site.type(hosts.manual()["Add a second service"][0].split("ssh $ROUTER")[0])  # The balancers announce its address.
    site.hover("service add media --ipv4 192.0.2.11 --ports 1883 --pool default")
    site.hover("block add 203.0.113.0/24 --for-s 3600")
    return fleet


def steps(roles):
    return [(host, role) for role in roles for host in NODES[role]]


def add_phones(site, phones, count):
    for timestamps in 0, 1:
        site.sh(PHONES, f"sysctl net.ipv4.tcp_timestamps={timestamps}")
        for crowd in "talk", "idle", "mute":
            phones.ask(f"{crowd} {count}")


@contextlib.contextmanager
def handshakes_in_flight(site):
    """Phones connect, and all that they send after their SYNs is lost until the end. Then each must be served."""
    site.sh(PHONES, "nft 'table inet limbo { chain out { type filter hook output priority 0; "
                    "tcp sport < 30000 tcp flags & syn == 0 drop; }; }'")
    site.sh(PHONES, "sysctl net.ipv4.ip_local_port_range='10000 29999'")
    phones = Phones(site)
    for timestamps in 0, 1:
        site.sh(PHONES, f"sysctl net.ipv4.tcp_timestamps={timestamps}")
        phones.ask("mute 20")
    site.sh(PHONES, "sysctl net.ipv4.ip_local_port_range='32768 60999'")
    yield
    site.sh(PHONES, "nft delete table inet limbo")
    phones.ask("check")


def sockets_on(site, host):
    return set(site.sh(host, "ss -Htn state established '( sport = 1883 )' | awk '{ print $4 }'").split())


def test_no_connection_notices_an_upgrade_the_way_back_another_upgrade_and_its_finish(site, fleet):
    """A drain runs all the while, and each step meets handshakes in flight and connections that both releases made."""
    held = Phones(site)
    add_phones(site, held, 20)
    site.hover(f"backend drain {BACKENDS[0]} --deadline-s 3600")
    began, drained = time.monotonic(), sockets_on(site, BACKENDS[0])
    assert drained

    @contextlib.contextmanager
    def unnoticed():
        with handshakes_in_flight(site):
            yield
        add_phones(site, held, 1)
        held.ask("check")
        assert sockets_on(site, BACKENDS[0]) == drained
        left_s = 3600 - (time.monotonic() - began)
        draining = site.hover("backend list")["backends"][0]
        assert draining["state"] == "draining"
        assert draining["drain_left_s"] == pytest.approx(left_s, abs=5)

    for release, roles in (fleet.new, GATES_LAST), (fleet.old, GATES_FIRST), (fleet.new, GATES_LAST):
        for host, role in steps(roles):
            print(f"{role} {host} goes to the {release.name} release")
            with unnoticed():
                fleet.roll(host, role, release)
        site.sh(OPERATOR, f"dpkg --install {release}/windhover_*.deb")
    assert "upgrade finish" in site.sh(OPERATOR, "! hover settings --add-ports 53/udp")
    with unnoticed():
        site.type(f"cd {site.folder}\n" + hosts.manual()[f"Upgrade from {LAST}"][2])
        assert site.hover("status")["upgrade_finished"]
    with unnoticed():
        site.hover("settings --add-ports 53/udp")
        for host in BACKENDS:
            site.sh(host, "dnsmasq -C /dev/null -R -h --address=/a.test/192.0.2.99 --pid-file=")
        eventually(lambda: site.sh(PHONES, f"dig +short +time=1 @{hosts.IPV4} a.test", check=False) == "192.0.2.99\n")
    for host, role in (BACKENDS[0], "gate"), *steps(["balancer"])[:1], *steps(["controller"])[:1]:
        with unnoticed():
            fleet.roll(host, role, fleet.new)
    eventually(lambda: site.hover("backend list")["backends"][0]["connections"] == len(drained))
    assert [each["name"] for each in site.hover("service list")["services"]] == ["default", "media"]
    assert [each["prefix"] for each in site.hover("block list")["prefixes"]] == ["203.0.113.0/24"]


def test_the_manual_upgrades_a_fleet_and_takes_it_back(site, fleet):
    phones = Phones(site)
    phones.ask("churn 30")
    add_phones(site, phones, 20)
    for release, heading in (fleet.new, f"Upgrade from {LAST}"), (fleet.old, f"Go back to {LAST}"):
        for block in f"cd {release}", *hosts.manual()[heading][:2]:  # After a third, there is no way back.
            site.type(block)
        for host, _ in steps(GATES_LAST):
            fleet.assert_runs(host, release)
        add_phones(site, phones, 5)
        phones.ask("check")
    phones.ask("churn 0")


@BOTH_ENGINES
@pytest.mark.parametrize("roles", [GATES_LAST, GATES_FIRST], ids=lambda roles: f"{roles[0]}s-first")
def test_no_connection_fails_while_versions_are_mixed(site, fleet, roles):
    phones = Phones(site)
    phones.ask("churn 30")
    add_phones(site, phones, 50)

    def carry_on(step):
        add_phones(site, phones, 2)
        print(step, phones.ask("check"))

    for role in roles:
        for index, host in enumerate(NODES[role]):
            fleet.roll(host, role, fleet.new)
            carry_on(f"{role} {host} is new")
            for change in "drain", "undrain":
                assert site.hover(f"backend {change} {BACKENDS[index - 1]}")["unconfirmed"] == []

    for host, role in steps(reversed(roles)):
        fleet.roll(host, role, fleet.old)
        carry_on(f"{role} {host} is old")
    phones.ask("churn 0")


@BOTH_ENGINES
@pytest.mark.parametrize("upgraded", [2, 5, 7], ids=["among-controllers", "among-balancers", "after-its-own-gate"])
@pytest.mark.apart
def test_a_drain_that_the_old_release_began_ends_on_time_midway(site, fleet, upgraded):
    draining, others = BACKENDS[0], " ".join(BACKENDS[1:])
    site.hover(f"backend drain {others}")
    doomed = Phones(site)
    for timestamps in 0, 1:
        site.sh(PHONES, f"sysctl net.ipv4.tcp_timestamps={timestamps}")
        doomed.ask("talk 20")
    site.hover(f"backend undrain {others}")
    deadline = time.monotonic() + DEADLINE_S
    site.hover(f"backend drain {draining}")
    phones = Phones(site)
    phones.ask("churn 30")
    add_phones(site, phones, 50)

    for host, role in steps(GATES_LAST)[:upgraded]:
        fleet.roll(host, role, fleet.new)
        phones.ask("check")
    assert time.monotonic() < deadline - 1, "the deadline came before the step that this test is about"
    time.sleep(deadline - 1 - time.monotonic())
    doomed.ask("check")
    eventually(lambda: len(doomed.tell("report")["failures"]) == 40, 16)
    assert all("ConnectionResetError" in failure for failure in doomed.tell("report")["failures"])
    site.type(f"hover backend drain {draining} --wait; hover backend undrain {draining}")

    for host, role in steps(GATES_LAST)[upgraded:]:
        fleet.roll(host, role, fleet.new)
        add_phones(site, phones, 2)
        phones.ask("check")
    phones.ask("churn 0")


def test_the_package_refuses_a_node_that_runs_in_format_1(site, fleet):
    time.sleep(2)  # For the last change to reach the disks.
    for role, file in ("balancer", "backend-set"), ("gate", "standing"), ("controller", "copy"):
        host, path = NODES[role][0], f"/var/lib/windhover-{role}/{file}"
        site.sh(host, f"rm {path}" if role == "controller" else f"cp {GOLDEN}/0.5.0/{file} {path}")
        site.sh(host, "mkdir -p /run/systemd/system")  # As on a host that systemd has booted.
        said = site.sh(host, f"dpkg --install {fleet.new}/windhover_*.deb 2>&1 || echo REFUSED; hover --version")
        assert "REFUSED" in said and "hover upgrade finish" in said and said.split()[-1] == LAST, said


def test_a_new_gate_that_cannot_start_leaves_the_old_ones_filters_serving(site, fleet):
    phones = Phones(site)
    phones.ask("talk 30")
    phones.ask("check")
    for host in BACKENDS:
        site.sh(host, f"""dpkg --install {fleet.new}/windhover_*.deb; sysctl net.ipv4.tcp_syncookies=0
            sed -i /tcp_syncookies/d /usr/share/windhover/gate-sysctl.conf""")  # Or the unit would mend it.
        site.sh(host, "systemctl restart windhover-gate", check=False)
        eventually(lambda: "net.ipv4.tcp_syncookies=1" in site.sh(host, "cat /run/windhover-gate.log"))
    phones.ask("check")
    for host in BACKENDS:
        site.sh(host, "sysctl net.ipv4.tcp_syncookies=1; systemctl restart windhover-gate")
    phones.ask("talk 10")
    phones.ask("check")


@pytest.mark.slow
def test_endpoints_wait_for_the_finish_and_then_work_by_the_manual(site, fleet):
    node, others = BACKENDS[0], " ".join(BACKENDS[1:])
    page = (hosts.ROOT / "docs/endpoints.md").read_text().replace("10.1.0.7", node).replace("443=", "1883=")
    options, start, add, remove = map(textwrap.dedent, re.findall(r"```sh\n(.*?) *```", page, flags=re.S))
    site.sh(node, f"""echo '{options}' >> /etc/windhover/node.env
        printf 'listener 8443\\nallow_anonymous true\\n' > /etc/mosquitto/8443.conf""")
    site.sh(node, f"exec > /dev/null 2>&1\n{start}")
    held = Phones(site)
    add_phones(site, held, 5)
    for host, role in steps(GATES_LAST):
        fleet.roll(host, role, fleet.new)
    site.sh(OPERATOR, f"dpkg --install {fleet.new}/windhover_*.deb")
    assert "hover upgrade finish" in site.sh(OPERATOR, add, check=False)
    site.type(f"cd {site.folder}\n" + hosts.manual()[f"Upgrade from {LAST}"][2])
    site.type(f"{add.strip()} --wait; hover backend drain --force {node} {others}")

    add_phones(site, held, 5)
    assert len(site.sh(node, "ip netns exec mqtt ss -Htn state established '( sport = 1883 )'").splitlines()) >= 20
    with handshakes_in_flight(site):
        fleet.roll(node, "gate", fleet.new)
    held.ask("check")
    site.type(f"hover backend undrain {others}; {remove.strip()} --deadline-s 1")
