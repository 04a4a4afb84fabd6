"""A service gives up its address. The balancer's host goes on routing that into the balancer, so it cannot reach
whoever has the address next."""

import time

from conftest import eventually
from hosts import IPV4
from known import known_issue
from site_kit import BALANCER, site  # noqa: F401


@known_issue("Service addresses", at="BROKEN")
def test_a_balancers_host_can_call_an_address_that_the_fleet_has_given_up(site):  # noqa: F811
    def is_captured(address):
        return "dev eth0" not in site.sh(BALANCER, f"ip route get {address}")

    site.start()
    eventually(lambda: is_captured(IPV4))
    site.operate("settings --ipv4 192.0.2.12 --force")
    eventually(lambda: is_captured("192.0.2.12"))
    time.sleep(2)
    assert not is_captured(IPV4), "BROKEN: the route has stayed"
