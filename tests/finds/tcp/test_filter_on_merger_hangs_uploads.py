"""C1, H4, L11. A script or an agent puts a traffic-control filter on each new veth device, as those that watch
containers do, and so on the gate's `hover-merged`. It drops nothing. At priority 1 it goes before the gate's, and every
upload hangs after 128 KiB while the backend reads as healthy. In the control it goes after the gate's."""

import time

from conftest import eventually
from gate_kit import TRIGGER, fates, fleet  # noqa: F401

UPLOAD = "size " + "y" * 400_000


def upload(calls):
    return fates(calls, UPLOAD, str(len(UPLOAD) + 1), patience_s=20)


@TRIGGER
def test_uploads_outlive_another_filter_on_the_merger(fleet, trigger):  # noqa: F811
    site = fleet()
    calls = site.mixed_calls(2)
    assert upload(calls) == {"works": len(calls)}
    eventually(lambda: site.sh("tc filter show dev hover-merged ingress", check=False))
    site.sh(f"tc filter add dev hover-merged ingress prio {1 if trigger else 49152} u32 match u32 0 0 flowid :1")
    time.sleep(3)
    seen = upload(calls)
    assert seen == {"works": len(calls)}, (
        f"BROKEN: with a filter that drops nothing, uploads met {seen}; "
        f"the gate says accepting={site.gate_metric(0, 'accepting')}")
