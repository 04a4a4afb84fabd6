"""N5. A backend's host calls another pool, whose backend then dies and is removed. An heir sends its resets by the
routes out of its host, so it drops those for that host's own address. If it is the only heir, the calls are never
reset. In the control the fleet has a third backend, and so a second heir."""

import time

from clients_kit import fates
from hosts import ROUTER
from routed_kit import SECOND4, TRIGGER, A, B, fleet  # noqa: F401

CALLS = 10


@TRIGGER
def test_an_heirs_own_host_is_told_of_a_dead_backend(fleet, trigger):  # noqa: F811
    fleet.start(backends=2 if trigger else 3)
    for host in fleet.backends:
        fleet.echo(host)
    fleet.join(B)
    fleet.say(f"backend add {' '.join(host for host in fleet.backends if host != B)} --pool media")
    fleet.say(f"service add media --ipv4 {SECOND4} --ports 5222 --pool media")
    time.sleep(2)
    phones, calls = fleet.dial(CALLS), fleet.dial(CALLS, host=A)
    assert {*phones.values(), *calls.values()} == {B}
    time.sleep(3)
    fleet.sh(ROUTER, f"ip link set {B} down")
    fleet.say(f"backend remove {B} --force", check=False)
    assert fates(list(phones), 45)["reset"] == CALLS
    found = fates(list(calls), 22)
    assert found["reset"] == CALLS, f"BROKEN: the host's calls, 22 s after every phone was reset: {found}"
