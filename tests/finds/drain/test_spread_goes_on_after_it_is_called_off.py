"""N8, B8. A spread was called off by `drain --spread-s 0`, which returned at once and named no gate as unconfirmed. The
gate, which had just been cut off, went on resetting phones for up to 3 s, long before the deadline."""

import time

import pytest
from conftest import eventually
from resets_kit import Phones, address, server


@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_nothing_is_reset_once_the_spread_is_off(lab, trigger):
    """The control's command also moves the deadline, which makes it wait for the gate."""
    lab = lab(backends=1, spare_backends=1, serve=server())
    phones = Phones(lab)
    phones.dial(3000)
    lab.hover("backend", "add", address(1), "--wait")
    lab.hover("backend", "drain", address(0), "--deadline-s", "60", "--spread-s", "60")
    eventually(phones.resets)

    lab.do("partition", "backend:0", "from=control:all,balancer:all", "for_s=6")
    answer = lab.hover("backend", "drain", address(0), "--spread-s", "0", *([] if trigger else ["--deadline-s", "61"]))
    answered = time.monotonic()
    time.sleep(7)
    late = [at - answered for at, _ in phones.resets() if at > answered + 0.2]
    print(f"unconfirmed: {answer['unconfirmed']}; {len(late)} were reset later, "
          f"the last after {max(late, default=0):.1f} s")
    assert len(late) == 0
