"""N24, N25. Two services share an address, on different ports and pools. A host of one pool calls the other service.
Its own kernel takes the call, for as long as the two share the address: a server of the wrong pool answers, or the call
is refused. In the control the second service has an address of its own."""

import pytest

from site_kit import MEDIA4, MEDIA6, PORT, TRIGGER, site  # noqa: F401
from hosts import BACKENDS, IPV4, IPV6, PHONES

CHAT, MEDIA, _ = BACKENDS


@pytest.mark.parametrize("ports", [[8443, PORT], [8443]], ids=["port-open", "port-shut"])
@TRIGGER
def test_a_backend_calls_the_service_that_shares_its_address(site, trigger, ports):  # noqa: F811
    site.start()
    site.start_gate(CHAT)
    site.start_gate(MEDIA, ports=ports)
    ipv4, ipv6 = (IPV4, IPV6) if trigger else (MEDIA4, MEDIA6)
    site.operate(f"backend add {CHAT}")
    site.operate(f"service add media --ipv4 {ipv4} --ipv6 {ipv6} --ports 8443 --pool media")
    site.operate(f"backend add {MEDIA} --pool media --wait")
    assert {call.backend for call in site.calls(PHONES, [IPV4, IPV6] * 5, PORT)} == {CHAT}

    try:
        found = {call.backend for call in site.calls(MEDIA, [IPV4, IPV6] * 5, PORT)}
    except ConnectionRefusedError:
        found = "refused"
    assert found == {CHAT}, f"BROKEN: the chat service's only backend is {CHAT}, but its calls met: {found}"
