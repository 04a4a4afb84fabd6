"""N24, N27, H4: a host serves every service that names its pool. One pool is the canary for 63 services in turn, 16 at
a time. Its host keeps their addresses and the default service's, until each has had no connection for five minutes.
Those 128 fill the gate's table, so it cannot take on the next service that is given the pool, whose clients get no
answer. No document gives this limit. In the control the pool has had 62 services."""

import time

from conftest import eventually
from limits_kit import PORT, TRIGGER, Fleet, addresses, backend


@TRIGGER
def test_a_pool_that_has_had_many_services_serves_the_next(lab, trigger):
    fleet = Fleet(lab)

    def give_canary_to(chosen):
        services = [{"name": f"s{number}", **addresses(number), "ports": [PORT],
                     "pool": "canary" if number in chosen else f"p{number}"} for number in range(1, 66)]
        fleet.must("apply", backends=[backend(0), backend(1), {"address": backend(2), "pool": "canary"}] +
                   [{"address": f"10.200.1.{number}", "pool": f"p{number}"} for number in range(1, 66)],
                   services=services, force=True)  # The other pools have no servers.

    for chosen in (range(1, 17), range(17, 33), range(33, 49), range(49, 64 if trigger else 63)):
        give_canary_to(chosen)
        eventually(lambda: fleet.served(2, addresses(chosen[-1])["ipv6"]) == {"backend:2": 2})
    give_canary_to([65])
    time.sleep(8)
    [state] = fleet.api(f"/v1/backends?address={backend(2)}")[1]["backends"]
    served = fleet.served(10, addresses(65)["ipv4"], timeout=3.5)
    assert served == {"backend:2": 10}, f"BROKEN: clients got {dict(served)}; health: {state['health']}, {state['why']}"
