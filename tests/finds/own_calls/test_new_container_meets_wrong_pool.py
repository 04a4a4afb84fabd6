"""N25. A routed container starts while its host's gate has no process, and calls another pool's port at an address that
the host has. Its device has no program yet, so the host's own server answers, and goes on serving those calls. In the
control the process runs."""

import time

from boxes_kit import await_address
from hosts import BOOT, IPV4
from routed_kit import PORT, TRIGGER, A, B, fleet  # noqa: F401


@TRIGGER
def test_a_new_containers_call_meets_no_server_of_the_wrong_pool(fleet, trigger):  # noqa: F811
    fleet.start(backends=2)
    fleet.sh(B, """sysctl net.ipv4.conf.all.forwarding=1
        nft 'table ip boxes { chain out { type nat hook postrouting priority 100; iifname box masquerade; }; }'""")
    fleet.echo(A)
    fleet.echo(B, 8443, PORT)
    fleet.join(A)
    fleet.say(f"service add media --ipv4 {IPV4} --ports 8443 --pool media")
    fleet.join(B, options="--pool media")
    await_address(fleet, B, True)
    if trigger:
        fleet.stop(B, "gate")
    fleet.run("unshare", "--mount", "--net", "sh", "-ec", BOOT, "-", "box")
    fleet.sh(B, """ip link add box up type veth peer eth0 netns $(cat /mnt/box/process)
        ip address add 172.17.0.1/24 dev box""")
    fleet.sh("box", "ip link set eth0 up; ip address add 172.17.0.2/24 dev eth0; ip route add default via 172.17.0.1")
    time.sleep(1)
    found = fleet.tally(10, host="box", patience_s=3)
    assert B not in found, f"BROKEN: calls to the pool of {A} are {dict(found)}"
