"""N25. Nothing has failed. A routed container starts, and at once calls another pool's port at an address that its host
has. The gate has yet to give its device a program, so the host's own server answers. In the control it waits 1 s."""

import collections
import time

from boxes_kit import await_address
from hosts import BOOT, IPV4
from routed_kit import PORT, TRIGGER, A, B, fleet  # noqa: F401


@TRIGGER
def test_a_containers_first_call_meets_no_server_of_the_wrong_pool(fleet, trigger):  # noqa: F811
    fleet.start(backends=2)
    fleet.sh(B, """sysctl net.ipv4.conf.all.forwarding=1; nft 'table ip boxes {
        chain out { type nat hook postrouting priority 100; ip saddr 172.17.0.0/16 masquerade; }; }'""")
    fleet.echo(A)
    fleet.echo(B, 8443, PORT)
    fleet.join(A)
    fleet.say(f"service add media --ipv4 {IPV4} --ports 8443 --pool media")
    fleet.join(B, options="--pool media")
    await_address(fleet, B, True)
    found = collections.Counter()
    for number in range(8):
        box, net = f"box{number}", f"172.17.{number}"
        fleet.run("unshare", "--mount", "--net", "sh", "-ec", BOOT, "-", box)
        fleet.sh(B, f"""ip link add {box} up type veth peer eth0 netns $(cat /mnt/{box}/process)
            ip address add {net}.1/24 dev {box}""")
        fleet.sh(box, f"ip link set eth0 up; ip address add {net}.2/24 dev eth0; ip route add default via {net}.1")
        time.sleep(0 if trigger else 1)
        found += fleet.tally(1, host=box)
    assert found == {A: 8}, f"BROKEN: calls to the pool of {A} are {dict(found)}"
