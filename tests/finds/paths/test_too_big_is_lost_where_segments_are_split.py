"""C9, N1. Where the fabric loses large packets, balancers split segments to fit 576 bytes. But an ICMPv6 "too big",
which is 1,280 bytes long, is sent whole and lost. A client on a narrow path then never gets a large reply. In the
control the fabric has the same fault, and the error quotes only 500 bytes."""

import time

from scapy.layers.inet import TCP
from scapy.layers.inet6 import ICMPv6PacketTooBig, IPv6

from pools_kit import TRIGGER
from balancer_kit import own_fleet  # noqa: F401
from puppet import data_of
from test_real_packets import SMALL_MTU, request_a_blob


@TRIGGER
def test_too_big_reaches_the_backend_by_a_path_that_loses_large_packets(fleet, trigger):
    fleet.lab.do("lose", "balancer:all", "from=backend:0", "over_bytes=1280")
    fleet.activate(0)
    [call] = fleet.calls(1, ipv6=True)
    assert call.ask("y" * 100_000)[1] == "y" * 100_000
    time.sleep(3)
    assert fleet.lab.exec("operator", "hover", "status", check=False).stdout.count("large packets") >= 3

    phone = fleet.puppet(ipv6=True)
    first = request_a_blob(phone)
    error = (IPv6(src="2001:db8:7::1", dst=phone.service) / ICMPv6PacketTooBig(mtu=SMALL_MTU) /
             bytes(first)[:1232 if trigger else 500])
    sizes = set()
    for attempt in range(20):
        fleet.send(attempt % 3, error)
        sizes |= {len(one) for one in phone.receive(0.5) if one[TCP].seq == phone.ack and data_of(one)}
    print(sizes)
    assert min(sizes) <= SMALL_MTU, f"BROKEN: after 20 errors in 10 s the server still repeats {sizes} bytes"
