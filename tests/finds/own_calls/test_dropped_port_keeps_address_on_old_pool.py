"""N25, N27: a service that has dropped a port leaves its address on its former pool for good. This test takes 6
minutes.

docs/services.md says that a host gives up an address five minutes after its last connection there, and that its own
calls stay on the host until then. But `service split` changes only open ports, and a gate also counts the dropped
port's old split. So B's calls to the service go on reaching B's own server. The control is a service that dropped none.
"""

import contextlib
import time

import pytest

from routed_kit import SECOND4, TRIGGER, A, B, C, Fleet

ADDRESSES = {True: SECOND4, False: "192.0.2.12"}


@pytest.fixture(scope="module")
def fleet(tmp_path_factory):
    with contextlib.closing(Fleet(tmp_path_factory.mktemp("site"))) as site:
        site.start()
        for host in A, B, C:
            site.echo(host, 80, 5222)
        site.join(A)
        site.say(f"backend add {B} --pool old")
        site.say(f"backend add {C} --pool new")
        for drops_a_port, address in ADDRESSES.items():
            site.say(f"service add media-{drops_a_port} --ipv4 {address} --ports 80,5222 --pool old")
            eventually_has(site, B, address)
            if drops_a_port:
                site.say(f"service add media-{drops_a_port} --ports 5222")
            site.say(f"service split media-{drops_a_port} new=100")
        time.sleep(350)
        yield site


def eventually_has(site, host, address):
    site.sh(host, f"timeout 20 sh -c 'until ip address show hover0 | grep -F {address}/; do sleep 0.1; done'")


@TRIGGER
def test_a_former_backends_calls_reach_the_services_pool(fleet, trigger):
    print(fleet.say("service list"))
    assert fleet.tally(10, ADDRESSES[trigger]) == {C: 10}
    assert fleet.tally(10, ADDRESSES[trigger], host=B) == {C: 10}
