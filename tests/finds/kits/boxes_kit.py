"""A container on a backend's host, for the fleets of routed_kit.py."""

import time

from conftest import eventually
from hosts import BOOT, IPV4

FORWARDING = "net.ipv4.conf.all.forwarding=1"


def add_box(fleet, host, forwarding=FORWARDING):
    """As Docker makes it: behind a bridge, and masqueraded. It is the site's host `box`."""
    fleet.run("unshare", "--mount", "--net", "sh", "-ec", BOOT, "-", "box")
    fleet.sh(host, f"""ip link add boxes up type bridge; ip address add 172.17.0.1/24 dev boxes
        ip link add box up master boxes type veth peer eth0 netns $(cat /mnt/box/process)
        sysctl {forwarding}
        nft 'table ip boxes {{ chain out {{ type nat hook postrouting priority 100;
            iifname boxes masquerade; }}; }}'""")
    fleet.sh("box", "ip link set eth0 up; ip address add 172.17.0.2/24 dev eth0; ip route add default via 172.17.0.1")
    time.sleep(1)


def await_address(fleet, host, has, patience_s=20):
    eventually(lambda: (f"{IPV4}/32" in fleet.sh(host, "ip address show hover0")) == has, patience_s)
    time.sleep(1)


def restart_gate(fleet, host):
    starts = fleet.log(host).count("is up")
    fleet.stop(host, "gate")
    fleet.launch(host, "gate")
    eventually(lambda: fleet.log(host).count("is up") > starts, 60)
    time.sleep(1)
