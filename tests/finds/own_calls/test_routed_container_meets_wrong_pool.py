"""N25. A container is joined to its host by a routed veth pair, with no bridge. It calls another pool's port at an
address that the host has, and the host's own server answers. In the control the veth is on a bridge, where the gate
drops such calls."""

import time

from site_kit import PORT, TRIGGER, site  # noqa: F401
from hosts import BACKENDS, BOOT, IPV4, IPV6

CHAT, MEDIA, _ = BACKENDS


@TRIGGER
def test_a_containers_call_meets_no_server_of_the_wrong_pool(site, trigger):  # noqa: F811
    site.start()
    site.start_gate(CHAT)
    site.operate(f"backend add {CHAT} --wait")
    site.run("unshare", "--mount", "--net", "sh", "-ec", BOOT, "-", "box")
    site.sh(MEDIA, "ip link add box up type veth peer eth0 netns $(cat /mnt/box/process)")
    if not trigger:
        site.sh(MEDIA, "ip link add boxes up type bridge; ip link set box master boxes")
    site.sh(MEDIA, f"""ip address add 172.17.0.1/24 dev {"box" if trigger else "boxes"}
        sysctl net.ipv4.conf.all.forwarding=1
        nft 'table ip boxes {{ chain out {{ type nat hook postrouting priority 100; oif eth0 ip saddr 172.17.0.2 \
            masquerade; }}; }}'""")
    site.sh("box", "ip link set eth0 up; ip address add 172.17.0.2/24 dev eth0; ip route add default via 172.17.0.1")
    assert site.calls("box", [IPV4])[0].backend == CHAT

    site.start_gate(MEDIA, ports=[8443, PORT])
    site.operate(f"service add media --ipv4 {IPV4} --ipv6 {IPV6} --ports 8443 --pool media")
    site.operate(f"backend add {MEDIA} --pool media --wait")
    time.sleep(1)
    try:
        found = {call.backend for call in site.calls("box", [IPV4] * 5)}
    except TimeoutError:
        found = set()
    assert found <= {CHAT}, f"BROKEN: calls to the pool of {CHAT} reached {found}"
