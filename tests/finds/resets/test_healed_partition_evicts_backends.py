"""N7, B5. Four backends of ten were cut off for 7 s. That is over a third, so none was evicted. When the cut healed and
the first of them answered, the others were evicted, and their phones were reset."""

import time

import pytest
from resets_kit import Phones, members, server

BACKENDS = 10


@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_cut_of_over_a_third_evicts_none(lab, trigger):
    """It is a race, so there are up to five cuts. The control's are shorter than its setting's silence."""
    lab = lab(backends=BACKENDS, serve=server())
    lab.hover("settings", "--evict-silent-after-s", 5 if trigger else 30)
    phones = Phones(lab)
    phones.dial(200)
    for cuts in range(1, 6):
        lab.do("partition", "backend:0-3", "from=control:all,balancer:all,backend:4-9", f"for_s={7 + cuts * 0.13}")
        time.sleep(6.6)
        assert len(members(lab)) == BACKENDS
        time.sleep(3.4)
        if len(members(lab)) < BACKENDS:
            break
    time.sleep(3)
    print(f"after {cuts} cuts:", lab.sh("operator", "hover log | tail -2"), sep="\n")
    assert (len(members(lab)), len(phones.resets())) == (BACKENDS, 0)
