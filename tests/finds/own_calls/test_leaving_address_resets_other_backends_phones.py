"""C1, C8, N18. A gate shares a host with a balancer, and joins a pool that does not serve the default service. It
stops handing that service's packets to the balancer before it takes the address off the host. In between, the host's
kernel answers other backends' phones with RSTs. In the control the gate joins the default pool."""

import time

from conftest import eventually
from site_kit import BALANCER, LODGER, MEDIA4, MEDIA6, PORT, TRIGGER, site, talking  # noqa: F401
from hosts import BACKENDS, IPV4, IPV6, PHONES


@TRIGGER
def test_a_gate_on_a_balancers_host_joins_another_pool(site, trigger):  # noqa: F811
    site.start("--interface none")
    site.start_gate(BACKENDS[0])
    site.operate(f"backend add {BACKENDS[0]} --wait")
    site.operate(f"service add media --ipv4 {MEDIA4} --ipv6 {MEDIA6} --ports {PORT} --pool media")
    site.start_lodger()
    calls = site.calls(PHONES, [IPV4, IPV6] * 100)
    with talking(calls) as broken:
        time.sleep(2)
        assert not broken
        site.operate(f"backend add {LODGER} --pool {'media' if trigger else 'default'} --wait")
        eventually(lambda: (IPV4 in site.sh(BALANCER, "ip address show hover0")) != trigger)
    assert not broken, f"BROKEN: {len(broken)} of {len(calls)} phones of another backend: {set(broken.values())}"
