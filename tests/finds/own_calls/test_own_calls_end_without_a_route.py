"""C1, B5. A host calls another pool's service at an address that it shares, and then has no route for 10 s. The filter
on the loopback refuses its segments, which TCP takes for a full queue, so it gives the calls up after 8 s. In the
control the caller has no gate."""

import time

from site_kit import TRIGGER, site  # noqa: F401
from gate_kit import fates
from hosts import BACKENDS, IPV4, IPV6, ipv6_of

CHAT, MEDIA, OTHER = BACKENDS
GATEWAY = "10.1.0.254"


@TRIGGER
def test_a_hosts_calls_outlast_ten_seconds_without_a_route(site, trigger):  # noqa: F811
    site.start()
    site.start_gate(CHAT)
    site.start_gate(MEDIA, ports=[8443])
    site.operate(f"backend add {CHAT}")
    site.operate(f"service add media --ipv4 {IPV4} --ipv6 {IPV6} --ports 8443 --pool media")
    site.operate(f"backend add {MEDIA} --pool media --wait")
    caller = MEDIA if trigger else OTHER
    calls = site.calls(caller, [IPV4, IPV6] * 5)
    assert {call.backend for call in calls} == {CHAT}

    site.sh(caller, "ip -4 route delete default; ip -6 route delete default")
    for call in calls:
        call.say("hello")
    time.sleep(10)
    site.sh(caller, f"ip route add default via {GATEWAY}; ip route add default via {ipv6_of(GATEWAY)}")
    found = fates(calls, None, "hello", patience_s=10)
    assert found == {"works": 10}, f"BROKEN: {found}\n" + site.sh(caller, "ss -Htn; nstat -a TcpExtTCPAbortOnTimeout")
