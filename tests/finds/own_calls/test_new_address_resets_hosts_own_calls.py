"""C1, N27. A media server has connections through the fleet to the chat service, whose backend stays up. One change of
the services then gives its host the chat service's address. The host now sends those connections' packets to itself,
and resets them. In the control the same change names another pool."""

import time

import pytest

from site_kit import MEDIA4, PORT, TRIGGER, site  # noqa: F401
from gate_kit import fates
from hosts import BACKENDS, IPV4, IPV6

CHAT, MEDIA, OTHER = BACKENDS
CHANGES = {"split": "service split default default=100 {}=0",
           "shared-address": f"service add uploads --ipv4 {IPV4} --ipv6 {IPV6} --ports 8443 --pool {{}}"}


@pytest.mark.parametrize("change", CHANGES)
@TRIGGER
def test_a_backends_calls_to_another_service_outlive_a_change(site, trigger, change):  # noqa: F811
    site.start()
    site.start_gate(CHAT)
    site.operate(f"service add media --ipv4 {MEDIA4} --ports 8443 --pool media")
    for host, pool in (MEDIA, "media"), (OTHER, "other"):
        site.start_gate(host, ports=[8443])
        site.operate(f"backend add {host} --pool {pool}")
    site.operate(f"backend add {CHAT} --wait")
    calls = site.calls(MEDIA, [IPV4, IPV6] * 10, PORT)
    assert {call.backend for call in calls} == {CHAT}

    print(site.operate(CHANGES[change].format("media" if trigger else "other")))
    time.sleep(3)
    found = fates(calls)
    assert found == {"works": 20}, f"BROKEN: connections to a backend that stayed up: {found}"


@TRIGGER
def test_they_outlive_the_start_of_its_first_gate(site, trigger):  # noqa: F811
    """Until it is added, a gate takes the default service's addresses. In the control it starts on another host."""
    site.start()
    site.start_gate(CHAT)
    site.operate(f"backend add {CHAT} --wait")
    site.operate(f"service add media --ipv4 {MEDIA4} --ports 8443 --pool media")
    calls = site.calls(MEDIA, [IPV4, IPV6] * 10, PORT)

    host = MEDIA if trigger else OTHER
    site.start_gate(host, ports=[8443])
    found = fates(calls)
    site.operate(f"backend add {host} --pool media --wait")
    assert found == {"works": 20}, f"BROKEN: connections to a backend that stayed up: {found}"
