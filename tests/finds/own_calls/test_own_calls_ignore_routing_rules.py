"""C1, N27. A host has its default routes in a table of their own, which a rule names. Its calls to a service work until
it gets that service's address. The filter on the loopback then looks only in the main table, and drops them. In the
control the routes are in the main table."""

import time

from site_kit import TRIGGER, site  # noqa: F401
from gate_kit import fates
from hosts import BACKENDS, IPV4, IPV6, PHONES, ipv6_of

CHAT, MEDIA, _ = BACKENDS
GATEWAY = "10.1.0.254"


@TRIGGER
def test_calls_by_a_rule_outlive_a_shared_address(site, trigger):  # noqa: F811
    site.start()
    site.start_gate(CHAT)
    site.operate(f"backend add {CHAT} --wait")
    for family, gateway in (("-4", GATEWAY), ("-6", ipv6_of(GATEWAY))) if trigger else ():
        site.sh(MEDIA, f"""ip {family} route add default via {gateway} table 100
            ip {family} rule add priority 40000 table 100; ip {family} route delete default""")
    calls = site.calls(MEDIA, [IPV4, IPV6] * 5)
    site.start_gate(MEDIA, ports=[8443])
    site.operate(f"service add media --ipv4 {IPV4} --ipv6 {IPV6} --ports 8443 --pool media")
    site.operate(f"backend add {MEDIA} --pool media --wait")
    time.sleep(1)
    assert fates(site.calls(PHONES, [IPV4, IPV6], 8443)) == {"works": 2}
    found = fates(calls)
    assert found == {"works": 10}, f"BROKEN: {found}"
