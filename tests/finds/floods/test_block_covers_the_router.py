"""N33, traffic.md: "A block that covers a node, a router or a service's address is refused".
Trigger: the prefix is the BGP router of deploy.md. In the control it is a balancer.
Only `network.routers` is checked, which configuration.md says to leave out for ordinary routers.
"""

from hosts import BALANCERS, NEW_FLEET, OPERATOR, ROUTER
from commands_kit import CASES, site  # noqa: F401


@CASES
def test_a_block_of_the_fleets_own_address_is_refused(site, trigger):  # noqa: F811
    site.follow(*NEW_FLEET)
    said = site.sh(OPERATOR, f"hover block add {ROUTER if trigger else BALANCERS[0]} --for-s 60", check=False)
    assert "covers" in said, f"BROKEN: {said!r}"
