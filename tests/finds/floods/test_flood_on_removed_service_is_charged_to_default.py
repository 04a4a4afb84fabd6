"""N31. A flood on one service does not use up the others' budgets. But once the flooded service is being removed, its
fakes are counted as the default service's. A young connection of the default service that moves to another balancer
then loses its packet. In the control the flooded service stays open."""

import time

from pools_kit import TRIGGER
from balancer_kit import own_fleet  # noqa: F401
from puppet import data_of
MOVES = 30


@TRIGGER
def test_the_default_service_keeps_its_lookups(fleet, trigger):
    # The lab floods its usual address, so the default service moves to the spare one.
    lab, flooded = fleet.lab, fleet.services
    ipv4, ipv6 = lab.sh("phone", "echo $HOVER_SPARE_VIP4 $HOVER_SPARE_VIP6").split()
    lab.hover("settings", "--ipv4", ipv4, "--ipv6", ipv6, "--force")
    lab.hover("service", "add", "media", "--ipv4", flooded[False], "--ipv6", flooded[True], "--ports", fleet.port,
              "--pool", "default")
    fleet.services = {False: ipv4, True: ipv6}
    if trigger:
        lab.hover("service", "remove", "media")
    time.sleep(3)  # Promise 4.
    lab.do("flood", "kind=ack", "flows=2400000", "for_s=40")
    time.sleep(2)

    lost = 0
    for _ in range(MOVES):
        phone = fleet.puppet(timestamps=False)
        phone.connect(via=0)
        phone.send(1, "PA", b"again\n")
        lost += not any(b"again" in data_of(segment) for segment in phone.receive(1))
    print(lost)
    assert lost <= 2, f"BROKEN: {lost} of {MOVES} moved connections lost their packet"
