"""C1, C3, N7. Many gates' processes died at once, and their programs went on carrying the connections. A balancer had
too few knocks to try them all, so some of those backends were evicted, and their phones lost their connections."""

import time

import pytest
from resets_kit import Phones, members, server, within

BACKENDS = 160


@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_no_backend_is_evicted_while_its_programs_run(lab, trigger):
    """With more balancers it takes more gates. The control kills fewer than one burst of knocks."""
    lab = lab(balancers=1, backends=BACKENDS, serve=server())
    lab.hover("settings", "--evict-silent-after-s", 5)
    phones = Phones(lab)
    phones.dial(2 * BACKENDS)
    killed = BACKENDS - 10 if trigger else 10
    lab.do("kill", f"gate:0-{killed - 1}")
    if within(25, lambda: len(members(lab)) < BACKENDS):
        time.sleep(3)
    evicted, reset = BACKENDS - len(members(lab)), len(phones.resets())
    assert (evicted, reset) == (0, 0), f"BROKEN: {evicted} live backends were evicted, and {reset} phones were reset"
