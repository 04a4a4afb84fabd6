"""A backend reaches its router by link-local IPv6 alone, and gets a service that shares another pool's address. Its
gate names the link-local address as the source of the host's own calls. The kernel refuses that, and the gate never
adds the service's IPv6 address. In the control the host has a global address."""

from site_kit import MEDIA4, TRIGGER, site  # noqa: F401
from gate_kit import comes_true
from hosts import BACKENDS, IPV4, IPV6, PHONES, ipv6_of

CHAT, MEDIA, _ = BACKENDS
ROUTERS_LINK_ADDRESS = "fe80::ff:fe00:fe"


@TRIGGER
def test_it_serves_a_shared_ipv6_address(site, trigger):  # noqa: F811
    site.start()
    site.sh(MEDIA, f"ip -6 route replace default via {ROUTERS_LINK_ADDRESS} dev eth0")
    if trigger:
        site.sh(MEDIA, f"ip address del {ipv6_of(MEDIA)}/64 dev eth0")
    site.start_gate(CHAT)
    site.start_gate(MEDIA, ports=[8443])
    site.operate(f"backend add {CHAT}")
    site.operate(f"service add media --ipv4 {MEDIA4} --ports 8443 --pool media")
    site.operate(f"backend add {MEDIA} --pool media --wait")

    site.operate(f"service add uploads --ipv4 {IPV4} --ipv6 {IPV6} --ports 8443 --pool media")
    assert comes_true(lambda: IPV6 in site.sh(MEDIA, "ip -6 route show table 6080"), 5), "BROKEN: it lacks the address"
    assert [call.backend for call in site.calls(PHONES, [IPV6], 8443)] == [MEDIA]
