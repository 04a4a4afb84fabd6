"""L8, L9. A card's driver refuses XDP for good with ENOMEM, as ixgbe does on a host with too many cores. The balancer
takes that for a passing shortage, and skips the rest of its upkeep in each round, so it never routes the service to its
threads. It logs nothing, reads as ready and is announced. In the control the driver refuses with EINVAL.

A veth cannot refuse so, and a preloaded library gives the driver's answer in its place."""

import hosts
from conftest import eventually
from hosts import IPV4, IPV6, NEW_FLEET
from networks_kit import BALANCER, TRIGGER, await_backends, calls, faults

site = hosts.site


@TRIGGER
def test_a_balancer_whose_driver_refuses_xdp_forwards_in_threads(site, trigger):
    site.follow(*NEW_FLEET[:2])
    driver = f"int bpf_xdp_attach() {{ return -(errno = {'ENOMEM' if trigger else 'EINVAL'}); }}"
    site.sh(BALANCER, f"""echo '{driver}' | gcc -include errno.h -shared -fPIC -xc - -o /usr/lib/driver.so
        echo LD_PRELOAD=/usr/lib/driver.so >> /etc/windhover/node.env""")
    site.follow(*NEW_FLEET[2:-1])
    eventually(lambda: site.next_hops() == [3, 3])
    await_backends(site)
    found = calls(site, 30, IPV4, IPV6)
    assert found == {"works": 60}, (f"BROKEN: 60 phones met {found}, doctor finds {faults(site, BALANCER)}, and status "
                                    f"says\n{site.type('hover status')}")
