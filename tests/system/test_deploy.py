"""docs/deploy.md, followed to the letter: the package, BIRD, and Linux's multipath routing as the router."""

import json
import re

import pytest

import hosts
from conftest import eventually
from hosts import BACKENDS, BALANCERS, CONTROLLERS, IPV4, IPV6, NEW_FLEET, PHONES, ROUTER, Phones, ipv6_of, manual

site = hosts.site


def found_fleet(site, **node_env):
    site.follow(*NEW_FLEET[:2])
    for host in BALANCERS + BACKENDS:
        for name, value in node_env.items():
            site.sh(host, f"echo {name}={value} >> /etc/windhover/node.env")
    site.follow(*NEW_FLEET[2:])


@pytest.mark.parametrize("options", ["", "--interface none"], ids=["xdp", "threads"])
def test_a_new_fleet_serves_mosquitto_through_a_deploy_and_an_upgrade(site, options):
    found_fleet(site, BALANCER_OPTIONS=options)
    eventually(lambda: site.next_hops() == [3, 3])
    phones = Phones(site)
    phones.ask("churn 30")
    site.follow("Deploy the backends")
    assert site.type("echo $host").split() == BACKENDS[-1:]
    assert {backend["state"] for backend in site.hover("backend list")["backends"]} == {"active"}
    assert phones.ask("check")["opened"] >= 30

    phones.ask("talk 60")
    phones.ask("idle 60")
    site.follow("Upgrade the balancers")
    assert phones.ask("check")["echoes"] > 120
    for backend in BACKENDS:
        log = site.sh(backend, "cat /var/log/mosquitto/mosquitto.log")
        assert f"connected from {PHONES}:" in log and f"connected from {ipv6_of(PHONES)}:" in log

    def read_by_threads():
        return sum(device_counts(site, balancer)["packets"] for balancer in BALANCERS)

    before, echoes = read_by_threads(), 0
    while echoes < 1000:
        echoes += phones.ask("check")["echoes"]
    assert (read_by_threads() - before < echoes / 2) == (not options)
    assert ("in XDP" in site.sh(BALANCERS[0], "hover doctor")) == (not options)


def test_a_second_service_and_a_canary_get_only_their_own_clients(site, talkers):
    site.follow("Add a second service", "Try a canary")
    talkers.ask("check")

    def publish(address, name, times):
        """Returns how many of the clients reached each backend."""
        site.sh(PHONES, f"for n in $(seq {times}); do mosquitto_pub -h {address} -i {name}-$n -q 1 -t t -m m; done")
        return [site.sh(backend, "cat /var/log/mosquitto/mosquitto.log").count(f" as {name}-") for backend in BACKENDS]

    assert publish("192.0.2.11", "sensor", 30) == [0, 0, 30]
    eventually(lambda: publish(IPV4, "early", 40)[1] > 0)
    stable, canary, sensors = publish(IPV4, "phone", 400)
    assert (stable + canary, sensors) == (400, 0)
    assert 2 <= canary <= 48  # Chance leaves this range less than once in a million runs.


@pytest.fixture
def talkers(site):
    """Both roles get options in node.env, as hosts that were set up for an older release still have."""
    found_fleet(site, BALANCER_OPTIONS="--threads 2 --interface eth0", GATE_OPTIONS="--threads 2 --interface eth0")
    eventually(lambda: site.next_hops() == [3, 3])
    phones = Phones(site)
    phones.ask("talk 30")
    phones.ask("check")
    return phones


def test_the_kernel_passes_both_families_while_every_gate_is_dead(site, talkers):
    for backend in BACKENDS:
        site.sh(backend, "systemctl kill -s KILL windhover-gate")
    talkers.ask("check")
    for backend in BACKENDS:
        site.sh(backend, "systemctl restart windhover-gate")
    talkers.ask("check")

    site.sh(ROUTER, "ip link set n198.51.100 mtu 1280")
    talkers.ask("talk 10")
    talkers.ask("check")


def device_counts(site, balancer):
    """How many `packets` the balancer has read, and how many were `dropped` with nobody to read them."""
    return json.loads(site.sh(balancer, "ip -json -stats link show hover-in"))[0]["stats64"]["tx"]


def metric(site, node, name):
    return float(re.search(rf"^{name} (\S+)", site.sh(node, f"curl -sS http://{node}:6083/metrics"), re.M)[1])


def test_a_balancer_is_announced_only_while_it_can_forward(site):
    found_fleet(site, BALANCER_OPTIONS="--threads 2 --interface none")
    phones = Phones(site)
    for crowd in "talk 60", "idle 60", "churn 20":
        phones.ask(crowd)

    def expect_balancers(count):
        eventually(lambda: site.next_hops() == [count, count])
        phones.ask("check")

    expect_balancers(3)
    first, second, third = BALANCERS
    site.sh(first, """nft 'add table inet quiet; add chain inet quiet out { type filter hook output priority 0; }'
        nft add rule inet quiet out oifname hover-in drop""")  # The host's own multicast reports are not counted.
    before = device_counts(site, first)["dropped"]
    site.sh(first, "systemctl stop windhover-balancer")
    assert site.next_hops() == [2, 2]
    phones.ask("check")
    assert device_counts(site, first)["dropped"] == before

    site.sh(second, "systemctl kill -s STOP windhover-balancer")
    expect_balancers(1)
    site.sh(second, "systemctl kill -s CONT windhover-balancer")
    expect_balancers(2)
    site.sh(third, "systemctl kill -s KILL windhover-balancer")
    expect_balancers(1)

    # With an empty disk and nobody to ask, it runs but is not ready.
    site.sh(first, """rm -r /var/lib/windhover-balancer
        nft 'add table ip cut; add chain ip cut in { type filter hook input priority 0; }'
        nft add rule ip cut in udp dport 6081 drop
        systemctl start windhover-balancer""")
    eventually(lambda: "Init" in site.sh(first, "birdc show bfd sessions | grep hover-bfd", check=False))
    assert "does not announce" in site.sh(first, "hover doctor", check=False)
    assert site.next_hops() == [1, 1]
    site.sh(first, "nft delete table ip cut")
    expect_balancers(2)

    site.sh(ROUTER, f"ip link set {second} nomaster")  # The host vanishes, and the router's port stays up.
    expect_balancers(1)

    site.sh(BACKENDS[0], "systemctl kill -s KILL windhover-gate; systemctl restart windhover-gate")
    phones.ask("check")

    # The router must tell a backend that its segments are too big, by way of a balancer.
    site.sh(ROUTER, "ip link set n198.51.100 mtu 1280")
    phones.ask("talk 10")
    phones.ask("check")


def test_a_router_without_bfd_is_named_and_still_notices_a_lost_host(site):
    site.follow(*NEW_FLEET[:-1])
    for host in BALANCERS:
        site.sh(host, "sed -i s/_tracking// /etc/bird/bird.conf; systemctl restart bird")
    site.sh(ROUTER, "sed -i 's/gateway rec.*live.;//; /bfd/s/ bfd;/;/g' /etc/bird/bird.conf; systemctl restart bird")
    eventually(lambda: f"{ROUTER} does not answer BFD" in site.sh(BALANCERS[0], "hover doctor", check=False))
    eventually(lambda: site.next_hops() == [3, 3])
    site.sh(ROUTER, f"ip link set {BALANCERS[0]} nomaster")
    eventually(lambda: site.next_hops() == [2, 2])


def test_bird_hears_of_a_balancers_link_only_once_it_has_its_address(site):
    """If the address came last, BIRD could bind to it too soon, and would then never announce the service."""
    site.follow(*NEW_FLEET[:2])
    host = BALANCERS[0]
    site.sh(host, "timeout 60 ip -oneline monitor link address > /run/events 2>&1 &")
    eventually(lambda: site.sh(host, "ip address replace 127.0.0.2 dev lo; cat /run/events"))
    site.sh(host, "systemctl start windhover-balancer")
    eventually(lambda: "\n" in site.sh(host, "grep hover-bfd /run/events | grep inet", check=False))
    events = site.sh(host, "grep hover-bfd /run/events")
    assert ",UP" not in events[:events.index("inet ")]


def test_replies_follow_a_default_route_that_moves_to_another_link(site, talkers):
    for number, backend in enumerate(BACKENDS):
        near, far = f"10.2.{number}.1", f"10.2.{number}.254"
        site.sh(ROUTER, f"""ip link add spare{number} up type veth peer eth1 netns $(cat /mnt/{backend}/process)
            ip address add {far}/24 dev spare{number}; ip address add {ipv6_of(far)}/64 dev spare{number} nodad""")
        site.sh(backend, f"""ip link set eth1 up; ethtool -K eth1 tx off
            ip address add {near}/24 dev eth1; ip address add {ipv6_of(near)}/64 dev eth1 nodad
            ip route add 10.0.0.0/8 via 10.1.0.254
            ip route replace default via {far}; ip route replace default via {ipv6_of(far)}""")
    talkers.ask("check")


def old_way_to(site, backends):
    """Prepares plain ECMP to the servers. Returns a function that makes the router prefer it ("add") or not ("del").

    A rule switches it, since Linux adds and deletes an IPv6 route's next hops one at a time, and rehashes in between.
    """
    for backend in backends:
        site.sh(backend, f"ip address add {IPV4} dev lo; ip address add {IPV6} dev lo")
    site.sh(ROUTER, "sysctl net.ipv4.fib_multipath_hash_policy=1 net.ipv6.fib_multipath_hash_policy=1")
    for address, hops in (IPV4, backends), (IPV6, map(ipv6_of, backends)):
        site.sh(ROUTER, f"ip route add {address} table 100 " + " ".join(f"nexthop via {hop}" for hop in hops))
    return lambda verb: site.sh(ROUTER, f"ip -4 rule {verb} table 100; ip -6 rule {verb} table 100")


def test_a_running_service_is_migrated_and_back_without_a_reset(site):
    site.follow("Start the servers")
    old_way = old_way_to(site, BACKENDS)
    old_way("add")
    phones = Phones(site)
    for crowd in "talk 30", "idle 30":
        phones.ask(crowd)

    def gates_know(connections):
        return sum(backend["connections"] or 0 for backend in site.hover("backend list")["backends"]) >= connections

    stamps_off, compare_counts, stamps_on = manual()["Migrate a running service"]
    site.follow("Install", "Configure", "Start the controllers")
    site.type(stamps_off)
    phones.ask("churn 10")
    site.follow("Start the gates")
    phones.ask("mute 30")
    print("gates started", phones.ask("churn 0"))
    eventually(lambda: gates_know(90))
    site.type(compare_counts)

    phones.ask("churn 10")
    site.follow("Start the balancers", "Configure the router")
    eventually(lambda: site.next_hops() == [3, 3])
    phones.ask("report")
    old_way("del")
    print("moved", phones.ask("check"))
    site.type(stamps_on)
    assert all(metric(site, balancer, "hover_balancer_forwarded_packets_total") > 20 for balancer in BALANCERS)
    phones.ask("check")

    phones.ask("churn 0")  # The old way cannot place connections that Windhover opened.
    stamps_off, _, remove_gates = manual()["Take a gate away"]  # No connection that is left was stamped.
    site.type(stamps_off)
    old_way("add")
    site.type(remove_gates)
    phones.ask("talk 10")
    print("gates gone", phones.ask("check"))
    assert "hover0" not in site.sh(BACKENDS[0], "ip link")


def test_connections_opened_with_stamps_off_outlive_their_gate(site):
    site.follow(*NEW_FLEET)
    stamps_off, drain, remove_gates = manual()["Take a gate away"]
    site.type(stamps_off)
    site.type(drain)
    site.hover(f"backend drain {' '.join(BACKENDS[1:])}")  # So that the old way agrees with Windhover.
    phones = Phones(site)
    for crowd in "talk 10", "idle 10", "check":
        phones.ask(crowd)
    old_way_to(site, BACKENDS[:1])("add")
    site.type(remove_gates)
    phones.ask("check")


def test_only_a_host_that_starts_a_gate_gets_its_kernel_settings(site):
    names = "net.ipv4.tcp_syncookies net.mptcp.enabled net.ipv4.conf.all.{arp_announce,arp_ignore,rp_filter}"
    host = BACKENDS[0]
    if refusal := site.sh(host, "sysctl -q net.mptcp.enabled=1 2>&1 || true"):
        pytest.skip(f"this kernel allows no Multipath TCP: {refusal}")
    site.sh(host, "sysctl net.ipv4.tcp_syncookies=0 net.ipv4.conf.eth0.rp_filter=1")
    site.follow("Install", "Configure")
    assert "sysctl.d" not in site.sh(host, "dpkg --listfiles windhover")
    assert site.sh(host, f"bash -c 'sysctl -n {names}'").split() == ["0", "1", "0", "0", "1"]
    site.sh(host, "systemctl start windhover-gate")
    assert site.sh(host, f"bash -c 'sysctl -n {names}'").split() == ["1", "1", "2", "1", "1"]
    eventually(lambda: "hover0" in site.sh(host, "ip link"))
    assert site.sh(host, "sysctl -n net.ipv4.conf.eth0.rp_filter net.ipv4.conf.default.rp_filter").split() == ["2", "2"]


def test_doctor_names_each_missing_part_of_a_gate_and_a_restart_mends_it(site):
    site.follow(*NEW_FLEET)
    host = BACKENDS[0]
    for damage, fault in (("tc filter del dev eth0 ingress", "eth0 has no ingress filter"),
                          ("tc qdisc del dev eth0 clsact", "no device has the filter"),
                          ("tc filter del dev hover0 egress", "hover0 has no egress filter"),
                          ("ip link del hover0", "there is no device hover0"),
                          (f"ip address del {IPV4}/32 dev hover0", f"lacks the address {IPV4}"),
                          (f"ip route del local {IPV6} dev lo table 6080", f"lacks the address {IPV6}"),
                          (f"ip rule del from {IPV4} table 6080", f"no rule sends what comes from {IPV4}"),
                          (f"ip -6 rule del from {IPV6} priority 6080", f"no rule sends what comes from {IPV6}")):
        found = site.sh(host, f"systemctl stop windhover-gate; {damage}; hover doctor || true")
        assert re.search(f"FAULT  filters: .*{fault}", found) and "no gate is running" in found, found
        site.sh(host, "systemctl restart windhover-gate")
        eventually(lambda: "FAULT" not in site.sh(host, "hover doctor", check=False))

    site.sh(host, "systemctl stop mosquitto")
    eventually(lambda: re.search("FAULT  server: .*no server listens", site.sh(host, "hover doctor", check=False)))


def test_doctor_judges_by_the_fleets_settings_and_not_by_the_hosts_file(site):
    site.follow(*NEW_FLEET)
    for host in BALANCERS[0], BACKENDS[0]:
        site.sh(host, f"sed -i 's/{IPV4}/192.0.2.99/' /etc/windhover/fleet.toml")
        assert f"the service is at {IPV4} and {IPV6}" in site.sh(host, "hover doctor")


def test_the_daemons_need_each_capability_that_plain_ip_is_given(site):
    site.follow("Install", "Configure")
    for host, role, capability in ((BACKENDS[0], "gate", "CAP_NET_ADMIN"), (BACKENDS[1], "gate", "CAP_BPF"),
                                   (BALANCERS[0], "balancer", "CAP_NET_ADMIN")):
        site.sh(host, f"sed -i 's/{capability}//; s/CAP_SYS_ADMIN//' /lib/systemd/system/windhover-{role}.service\n"
                      f"systemctl start windhover-{role}")
        eventually(lambda: capability in site.sh(host, f"cat /run/windhover-{role}.log"))
        assert "6080" not in site.sh(host, "ip rule")

    site.sh(BALANCERS[1], "sysctl net.ipv6.conf.all.forwarding=0; systemctl start windhover-balancer")
    advice = "sysctl net.ipv6.conf.all.forwarding=1"
    eventually(lambda: advice in site.sh(BALANCERS[1], "cat /run/windhover-balancer.log"))
    assert advice in site.sh(BALANCERS[1], "hover doctor", check=False)
    site.sh(BACKENDS[2], "sysctl net.ipv4.conf.all.arp_announce=0; ip -6 route del default")
    site.sh(BACKENDS[2], "sysctl net.ipv6.conf.all.ignore_routes_with_linkdown=1")
    faults = site.sh(BACKENDS[2], "hover doctor", check=False)
    assert "FAULT  ARP" in faults and "FAULT  routes: none to IPv6 phones" in faults
    assert "net.ipv6.conf.all.ignore_routes_with_linkdown=0" in faults


def test_a_controller_gives_up_its_capability_once_it_has_its_buffers(site):
    site.follow(*NEW_FLEET[:3])
    held = site.sh(CONTROLLERS[0], """main=$(cat /run/windhover-controller.main)
        cd /proc; grep -h ^CapPrm $main/task/*/status $(pgrep -P $main)/status | sort -u""")
    assert held.split() == ["CapPrm:", "0" * 16]
    assert int(re.search(r",tb(\d+)", site.sh(CONTROLLERS[0], "ss -uanm sport = 6081"))[1]) >= 200 << 20
