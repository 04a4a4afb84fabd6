"""N28, B6. `service add` calls a service's removal off and succeeds. The gates go on resetting its phones."""

import select
import time

import pytest

from clients_kit import ready
from conftest import eventually
from stream_kit import TRIGGER, add_media, fleet, media, media_phones  # noqa: F401

PHONES = 3000


@TRIGGER
@pytest.mark.parametrize("fault", ["none", "cut"])
def test_nobody_is_reset_once_a_removal_has_been_called_off(fleet, fault, trigger):  # noqa: F811
    """The control calls a backend's drain off at the same point."""
    lab = fleet.lab
    fleet.activate(0)
    add_media(fleet)
    phones = media_phones(fleet, PHONES)
    fleet.activate(0, 1)
    if trigger:
        lab.hover("service", "remove", "media", "--deadline-s", 1)
    else:
        lab.hover("backend", "drain", "10.128.0.1", "--deadline-s", 1)
    eventually(lambda: list(ready(phones, select.POLLIN, 0.01)))
    if fault == "cut":
        lab.do("partition", "backend:0", "from=control:0-2,balancer:0-2", "for_s=5")
    lab.hover(*(("service", "add", "media") if trigger else ("backend", "undrain", "10.128.0.1")))
    acknowledged = time.monotonic()
    spared = set(phones) - set(ready(phones, select.POLLIN, 0.05))
    late = [time.monotonic() - acknowledged for _ in ready(spared, select.POLLIN, 4)]
    print(f"{len(spared)} were open at the answer, {len(late)} reset later, "
          f"the last after {max(late, default=0):.2f} s")
    assert media(fleet)["state"] == "open"
    assert not late, f"BROKEN: {len(late)} of {len(spared)} phones were reset up to {max(late):.1f} s after the answer"
