"""Networks and hosts unlike the manual's."""

import re
import time

import hosts
from conftest import eventually
from hosts import BACKENDS, BALANCERS, IPV4, IPV6, NEW_FLEET, PHONES, ROUTER, Phones, ipv6_of, manual
from networks_kit import BACKEND, BALANCER, calls, faults, on_the_wire, route_to_host

site = hosts.site
FIREWALL = "nft 'table inet wall { chain in { type filter hook input priority 0; ct state invalid drop; }; }'"


def busy(site):
    eventually(lambda: site.next_hops() == [3, 3])
    phones = Phones(site)
    for crowd in "talk 30", "idle 30", "churn 10":
        phones.ask(crowd)
    return phones


def configure(site, old, new):
    site.follow("Install")
    for block in manual()["Configure"]:
        site.type(block.replace(old, new))


def test_backends_with_their_address_on_loopback_lose_either_uplink(site):
    for host in BACKENDS:
        route_to_host(site, host)
        site.sh(host, "bash -c 'sysctl net.ipv{4,6}.conf.up{0,1}.ignore_routes_with_linkdown=1'")
    site.sh(ROUTER, "bash -c 'sysctl net.ipv{4,6}.conf.all.ignore_routes_with_linkdown=1'")
    site.follow(*NEW_FLEET)
    phones = busy(site)
    for link in 0, 1:
        for host in BACKENDS:
            site.sh(ROUTER, f"ip link set {host}-{link} down")
        time.sleep(2)
        print(phones.ask("check"))
        assert calls(site, 15, IPV4, IPV6) == {"works": 30}
        for host in BACKENDS:
            site.sh(ROUTER, f"ip link set {host}-{link} up; ip address add fe80::1/64 dev {host}-{link} nodad")
        time.sleep(3)
    phones.ask("churn 0")
    for host in BACKENDS:
        site.sh(host, "systemctl kill -s KILL windhover-gate")
    print(phones.ask("check"))


def test_jumbo_frames(site):
    for host in PHONES, *BALANCERS, *BACKENDS:
        site.sh(host, "ip link set eth0 mtu 9000")
        site.sh(ROUTER, f"ip link set {host} mtu 9000")
    configure(site, "--ports", "--mtu 9000 --ports")
    site.follow(*NEW_FLEET[2:])
    phones = busy(site)
    time.sleep(2)
    print(phones.ask("check"))
    assert "in XDP" in site.sh(BALANCER, "hover doctor")


def test_short_frames_are_padded_as_on_a_real_wire(site):
    for host in BALANCERS:
        on_the_wire(site, host, "if (frame->len < 60) bpf_skb_change_tail(frame, 60, 0)")
    site.sh(PHONES, "sysctl net.ipv4.tcp_timestamps=0")
    site.sh(BACKEND, FIREWALL)
    site.follow(*NEW_FLEET)
    phones = busy(site)
    site.sh(BALANCER, "systemctl stop windhover-balancer")
    time.sleep(2)
    print(phones.ask("check"))


def test_the_fleets_own_hosts_and_their_containers_call_the_service(site):
    site.follow(*NEW_FLEET)
    eventually(lambda: site.next_hops() == [3, 3])
    site.run("unshare", "--mount", "--net", "sh", "-ec", hosts.BOOT, "-", "box")
    site.sh(BACKEND, """ip link add boxes up type bridge; ip address add 172.17.0.1/24 dev boxes
        ip address add fd00::1/64 dev boxes nodad
        ip link add box up master boxes type veth peer eth0 netns $(cat /mnt/box/process)
        sysctl net.ipv4.conf.all.forwarding=1 net.ipv6.conf.all.forwarding=1
        nft 'table inet boxes { chain out { type nat hook postrouting priority 100; iifname boxes masquerade; }; }'""")
    site.sh("box", """ip link set eth0 up; ip address add 172.17.0.2/24 dev eth0; ip route add default via 172.17.0.1
        ip address add fd00::2/64 dev eth0 nodad; ip route add default via fd00::1""")
    site.sh(BALANCER, "sysctl net.ipv4.conf.all.rp_filter=2")
    time.sleep(2)
    found = {host: calls(site, 10, IPV4, IPV6, host=host) for host in (BALANCER, BACKEND, "box")}
    assert found == dict.fromkeys(found, {"works": 20})


def test_a_service_with_only_ipv6(site):
    configure(site, "--ipv4 $IPV4", "")
    site.follow(*NEW_FLEET[2:-1])
    eventually(lambda: site.next_hops()[1] == 3 and not faults(site, BALANCER) and not faults(site, BACKEND))
    assert calls(site, 30, IPV6) == {"works": 30}


# A TAP device stands for a card: it runs XDP in its driver, and has a carrier while a process holds it.
HOLD_TAP = """import fcntl, os, struct, time
fcntl.ioctl(os.open("/dev/net/tun", os.O_RDWR), 0x400454ca, struct.pack("16sH22x", b"card", 2))
time.sleep(900)"""


def test_a_card_gets_the_program_late_only_while_the_balancer_is_withdrawn(site):
    def events():
        log = site.sh(BALANCER, "cat /run/windhover-balancer.log")
        return re.findall("is ready|is out of service|forwarding in XDP on card", log)

    site.follow(*NEW_FLEET[:2])
    site.sh(BALANCER, f"""ip tuntap add card mode tap; ip link set card up; python3 -c '{HOLD_TAP}' > /dev/null 2>&1 &
        echo BALANCER_OPTIONS=--interface eth0,card >> /etc/windhover/node.env""")
    site.follow(*NEW_FLEET[2:])
    phones = busy(site)
    before = len(events())
    site.sh(BALANCER, "ip link set card xdp off")
    eventually(lambda: len(events()) >= before + 3, 60)
    assert events()[before:] == ["is out of service", "forwarding in XDP on card", "is ready"]
    phones.ask("check")


def test_a_networkd_that_manages_every_device_restarts(site):
    for host in BALANCERS + BACKENDS:
        gateway = host.rsplit(".", 1)[0] + ".254"
        site.sh(host, f"""mount -t sysfs -o ro sys /sys; mkdir -p /run/systemd /etc/systemd/network
            cd /etc/systemd/network
            printf '%s\\n' [Match] Name=eth0 [Network] Address={host}/24 Address={ipv6_of(host)}/64 Gateway={gateway} \
              Gateway={ipv6_of(gateway)} IPv6AcceptRA=no > 10-fleet.network
            printf '%s\\n' [Match] 'Name=*' Name=!lo [Network] DHCP=yes > 99-others.network""")

    def restart():
        for host in BALANCERS + BACKENDS:
            site.sh(host, """[ ! -e /run/networkd ] || { kill $(cat /run/networkd); sleep 0.2; }
                /lib/systemd/systemd-networkd >> /run/networkd.log 2>&1 & echo $! > /run/networkd""")
        time.sleep(2)

    restart()
    assert "eth0: Configuring" in site.sh(BACKEND, "cat /run/networkd.log")
    site.follow(*NEW_FLEET[:-1])
    phones = busy(site)
    for _ in range(3):
        restart()
        print(phones.ask("check"))


def test_a_server_that_listens_only_on_the_services_addresses(site):
    site.follow(*NEW_FLEET)
    for host in BACKENDS:
        site.sh(host, f"""printf 'listener 1883 %s\\n' {IPV4} {IPV6} > /etc/mosquitto/conf.d/service.conf
            echo allow_anonymous true >> /etc/mosquitto/conf.d/service.conf; systemctl restart mosquitto""")
    time.sleep(3)
    phones = busy(site)
    site.sh(BACKEND, "systemctl restart windhover-gate")
    phones.ask("check")
    eventually(lambda: not faults(site, BACKEND))
