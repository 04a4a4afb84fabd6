"""C3. A gate's process is down when its balancer restarts. A phone without timestamps then needs a lookup, which only
that process answers, so it waits until the process is back. In the control the process stays up."""

from conftest import eventually
from gate_kit import fates
from hosts import BACKENDS, IPV4, IPV6, PHONES
from move_kit import FIREWALL
from site_kit import BALANCER, TRIGGER, site  # noqa: F401

HOST = BACKENDS[0]


def restart_balancer(site):  # noqa: F811
    site.sh(BALANCER, "kill -9 $(cat /run/balancer.pid); sleep 0.5; rm /run/windhover-balancer.log")
    site.launch(BALANCER, "balancer", "--threads 1 --interface none")
    eventually(lambda: "is ready" in site.sh(BALANCER, "cat /run/windhover-balancer.log", check=False), 60)


@TRIGGER
def test_a_phone_without_stamps_flows_while_its_gates_process_is_down(site, trigger):  # noqa: F811
    site.start("--interface none")
    site.start_gate(HOST)
    site.operate(f"backend add {HOST} --wait")
    site.sh(PHONES, "sysctl net.ipv4.tcp_timestamps=0")
    calls = site.calls(PHONES, [IPV4])
    if trigger:
        site.sh(HOST, "kill -9 $(cat /run/gate.pid)")
    restart_balancer(site)
    found = fates(calls)
    assert found == {"works": 1}, f"BROKEN: {found}"


def test_only_the_owner_says_yes_for_spliced_sockets_of_either_family(site):  # noqa: F811
    site.start("--interface none")
    for host in BACKENDS[:2]:
        site.sh(host, FIREWALL)
        site.start_gate(host)
        site.operate(f"backend add {host} --wait")
    site.sh(PHONES, "sysctl net.ipv4.tcp_timestamps=0")
    calls = site.calls(PHONES, [IPV4, IPV6] * 10)
    for host in BACKENDS[:2]:
        site.sh(host, "kill -9 $(cat /run/gate.pid)")
    restart_balancer(site)
    assert fates(calls) == {"works": 20}
