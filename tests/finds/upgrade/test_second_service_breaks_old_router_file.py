"""I2, deploy.md, "Add a second service".
Trigger: the fleet was set up by 0.5.0's manual, and upgraded by this one.
That manual's router has `net = ADDRESS/32`, where this one's has a list in brackets. The `sed` leaves the router's file
with a syntax error, and the new service cannot be reached.
"""

from hosts import NEW_FLEET, ROUTER, manual
from commands_kit import CASES, site, within  # noqa: F401
from releases import Upgrade


@CASES
def test_the_router_accepts_the_second_service(site, trigger):  # noqa: F811
    if trigger:
        site.type(f"cd {Upgrade(site).new}")
        site.follow("Upgrade from 0.5.0")
    else:
        site.follow(*NEW_FLEET)
    said = site.type("set +e\n" + manual()["Add a second service"][0])
    assert within(10, lambda: "192.0.2.11" in site.sh(ROUTER, "ip route show proto bird")), (
        f"BROKEN: the router has no route to the service. The last command said {said.strip().splitlines()[-1]!r}")
