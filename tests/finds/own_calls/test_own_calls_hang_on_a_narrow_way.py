"""C9. A host calls another pool's service at an address that it shares. Its TCP sizes segments for the loopback, so a
long message never gets past a narrow link or a narrow route. In the control the caller has no gate."""

import pytest

from site_kit import BALANCER, TRIGGER, site  # noqa: F401
from gate_kit import fates
from hosts import BACKENDS, IPV4, IPV6, ROUTER, ipv6_of

CHAT, MEDIA, OTHER = BACKENDS


@pytest.mark.parametrize("narrow", ["link", "route"])
@TRIGGER
def test_a_long_message_arrives(site, trigger, narrow):  # noqa: F811
    site.start()
    site.start_gate(CHAT)
    site.start_gate(MEDIA, ports=[8443])
    site.operate(f"backend add {CHAT}")
    site.operate(f"service add media --ipv4 {IPV4} --ipv6 {IPV6} --ports 8443 --pool media")
    site.operate(f"backend add {MEDIA} --pool media --wait")
    caller = MEDIA if trigger else OTHER
    if narrow == "link":
        site.sh(caller, "ip link set eth0 mtu 1350; sleep 1")
        site.sh(ROUTER, f"ip link set {caller} mtu 1350")
    else:
        site.sh(ROUTER, f"""ip route replace 192.0.2.0/24 via {BALANCER} mtu lock 1300
            ip route replace 2001:db8::/120 via {ipv6_of(BALANCER)} mtu lock 1300""")

    found = fates(site.calls(caller, [IPV4, IPV6]), "x" * 20_000, patience_s=5)
    assert found == {"works": 2}, f"BROKEN: {found}"
