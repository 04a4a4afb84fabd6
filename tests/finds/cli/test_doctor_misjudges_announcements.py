"""A15 and I2, operations.md: "Only `hover doctor` on its host checks that BIRD announces the service." deploy.md: "If
you expect many services, announce one prefix for them all instead."
Trigger `missing`: no balancer announces the second service, which nobody can then reach. Doctor passes.
Trigger `prefix`: a balancer announces one /24 for both services, which work. Doctor fails for good, so the manual's
`until ssh $host hover doctor` never ends. In the controls each address is announced by itself.
It asks BIRD only for the default service's /32 and /128.
"""

import pytest
from conftest import eventually
from hosts import BALANCERS, IPV4, NEW_FLEET, OPERATOR, ROUTER
from commands_kit import CASES, site, within  # noqa: F401

SENSORS = "192.0.2.11"


@CASES
@pytest.mark.parametrize("case", ["missing", "prefix"])
def test_doctor_passes_just_when_every_service_is_announced(site, trigger, case):  # noqa: F811
    def works(address):
        return "yes" in site.sh(OPERATOR, f"timeout 2 mosquitto_pub -h {address} -t a -m b && echo yes", check=False)

    site.follow(*NEW_FLEET, "Add a second service")
    if trigger:
        site.sh(ROUTER, f"sed -i 's|{IPV4}/32|192.0.2.0/24, &|' /etc/bird/bird.conf; birdc configure; "
                        f"ip route del blackhole {IPV4} metric 1000; ip route del blackhole {SENSORS} metric 1000")
        edit = f"/{SENSORS}/d" + (f"; s|{IPV4}/32|192.0.2.0/24|" if case == "prefix" else "")
        for host in BALANCERS:
            site.sh(host, f"sed -i '{edit}' /etc/bird/bird.conf; birdc configure")
        eventually(lambda: SENSORS not in site.sh(ROUTER, "ip route show proto bird"))
    all_work = not trigger or case == "prefix"
    eventually(lambda: works(IPV4) and works(SENSORS) == all_work)

    def verdict():
        lines = site.sh(BALANCERS[0], "hover doctor", check=False).splitlines()
        return next(line for line in lines if " announcement: " in line)
    assert within(5, lambda: verdict().startswith("ok") == all_work), (
        f"BROKEN: {'both services work' if all_work else 'nobody can reach sensors'}, and doctor says {verdict()!r}")
