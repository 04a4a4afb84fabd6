"""N6, S7: under its unit a gate cannot read the firmware's UUID, so another machine with the same MAC passes for a
reboot.

Linux gives /sys/class/dmi/id/product_uuid the mode 0400, and the gate does not run as root. The test's hosts have a
stand-in for that file. A is unplugged for a while, and a copy of it starts with its MAC and another UUID. A's heirs
reset A's idle clients, although A is up. In the control, the file is readable, and they all work once A is back.
"""

import time
import uuid

from routed_kit import BOOT, ROOT, ROUTER, TRIGGER, A, B, C, ask_again, eventually, fleet, ipv6_of  # noqa: F401

COPY = "copy"


def give_firmware(fleet, host, mode):  # noqa: F811
    fleet.sh(host, f"""mount -t tmpfs -o mode=755 firmware /sys/class; mkdir -p /sys/class/dmi/id; cd /sys/class/dmi/id
        echo {uuid.uuid4()} > product_uuid; chmod {mode} product_uuid; echo > board_asset_tag""")


@TRIGGER
def test_a_machine_with_another_uuid_is_no_reboot(fleet, trigger):  # noqa: F811
    mode = 400 if trigger else 444
    fleet.start(gates=[B, C])
    give_firmware(fleet, A, mode)
    fleet.launch(A, "gate")
    for host in A, B, C:
        fleet.echo(host)
    fleet.join(A, B, C)
    calls = [phone for phone, backend in fleet.dial(90).items() if backend == A]
    eventually(lambda: fleet.metrics(A)["hover_gate_heirs"] == 2)
    time.sleep(3)

    fleet.run("unshare", "--mount", "--net", "sh", "-ec", BOOT, "-", COPY)
    give_firmware(fleet, COPY, mode)
    mac = fleet.sh(A, "ip -brief link show eth0").split()[2]
    fleet.sh(ROUTER, f"""ip link set {A} nomaster
        ip link add {COPY} up master n10.1.0 type veth peer eth0 address {mac} netns $(cat /mnt/{COPY}/process)""")
    fleet.sh(COPY, f"""ip link set eth0 up; ethtool -K eth0 tx off; sysctl --load={ROOT}/packaging/gate-sysctl.conf
        ip address add {A}/24 dev eth0; ip address add {ipv6_of(A)}/64 dev eth0 nodad
        ip route add default via 10.1.0.254; ip route add default via {ipv6_of("10.1.0.254")}""")
    fleet.launch(COPY, "gate", address=A)
    fleet.echo(COPY)
    time.sleep(15)
    assert "is up" in fleet.log(COPY)
    fleet.sh(ROUTER, f"ip link del {COPY}; ip link set {A} master n10.1.0")
    time.sleep(4)
    assert ask_again(calls) == {A: len(calls)}
