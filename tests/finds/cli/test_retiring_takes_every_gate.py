"""K7, I2, B6: deploy.md, "To retire a backend, run `hover backend remove ADDRESS --wait` and go to step 4".
Trigger: step 4 is run as written, in the shell that the page has set up. Its loop is over all of $BACKENDS, so it takes
every gate away, and every phone hangs. The control first sets BACKENDS to the one host, which the page does not say.
"""

import hosts
from conftest import eventually
from hosts import BACKENDS, IPV4, IPV6, NEW_FLEET, manual
from operator_kit import CASES, MqttPhones

site = hosts.site


@CASES
def test_retiring_one_backend_spares_the_others(site, trigger):
    site.follow(*NEW_FLEET)
    eventually(lambda: site.next_hops() == [3, 3])
    site.type(f"ADDRESS={BACKENDS[0]}; hover backend remove $ADDRESS --wait")
    phones = MqttPhones(site, IPV4, IPV6)
    assert phones.failures("idle 20") == []

    if not trigger:
        site.type("BACKENDS=$ADDRESS")
    site.type(manual()["Take a gate away"][-1])
    failures = phones.failures("check")
    assert not failures, f"BROKEN: {len(failures)} of 20 phones of the other backends got no answer"
