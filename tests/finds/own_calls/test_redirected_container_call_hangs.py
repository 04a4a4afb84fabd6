"""N25, C10. A backend's host redirects its containers' calls to a proxy of its own, as a service mesh does. The gate
marks a call for another pool's door so that it passes the host's local table, and after the redirection it is still
marked. So it never reaches the proxy. In the control the media service has an address of its own."""

from hosts import BOOT, IPV4
from routed_kit import SECOND4, TRIGGER, A, B, fleet  # noqa: F401


@TRIGGER
def test_a_containers_call_reaches_its_hosts_proxy(fleet, trigger):  # noqa: F811
    fleet.start(backends=2)
    fleet.run("unshare", "--mount", "--net", "sh", "-ec", BOOT, "-", "box")
    fleet.sh(B, """ip link add box up type veth peer eth0 netns $(cat /mnt/box/process)
        ip address add 172.17.0.1/24 dev box; sysctl net.ipv4.conf.all.forwarding=1
        nft 'table ip mesh { chain early { type nat hook prerouting priority dstnat;
            iifname box meta l4proto tcp redirect to :15001; }; }'""")
    fleet.sh("box", "ip link set eth0 up; ip address add 172.17.0.2/24 dev eth0; ip route add default via 172.17.0.1")
    fleet.echo(A)
    fleet.echo(B, 8443, 15001)
    fleet.join(A)
    fleet.say(f"service add media --ipv4 {IPV4 if trigger else SECOND4} --ports 8443 --pool media")
    fleet.join(B, options="--pool media")
    seen = fleet.tally(3, host="box", patience_s=3)
    assert seen == {B: 3}, f"BROKEN: the calls are {dict(seen)}"
