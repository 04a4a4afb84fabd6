"""B12, L1. A balancer is 20 ms from the controllers, and is stopped for patching. Meanwhile a backend is drained.
Trigger: a feed of 900,000 IPv6 addresses is blocked too. The balancer takes a version only whole, about 30 KB for each
round trip. So after its start it gives up waiting, takes traffic by its old table, and gets a later change many seconds
after that was acknowledged. The control blocks 900 addresses."""

import time

from plane_kit import CASES, ipv6s, within


@CASES
def test_a_change_reaches_a_balancer_that_missed_a_block_list(lab, tmp_path, trigger):
    fleet = lab(balancers=1, backends=3)
    (feed := tmp_path / "feed.txt").write_text("\n".join(ipv6s(900_000 if trigger else 900)))
    fleet.do("stop", "balancer:0")
    fleet.hover("block", "add", "--file", feed, "--for-s", "3600")
    drained = fleet.hover("backend", "drain", fleet.address("backend:0"))["version"]["counter"]
    backend = fleet.address("backend:1")
    fleet.do("lag", "balancer:0", "delay_s=0.02", "for_s=120")
    fleet.do("start", "balancer:0")

    balancer = lambda: fleet.hover("status")["balancers"][0]  # noqa: E731
    assert within(30, fleet.ecmp), "the balancer took no traffic"
    first = balancer()["version"]["counter"]
    version = fleet.hover("backend", "weight", backend, "5")["version"]["counter"]
    acknowledged = time.monotonic()
    assert within(60, lambda: balancer()["version"]["counter"] >= version, 0.2)
    took = time.monotonic() - acknowledged
    assert took < 3 and first >= drained, \
        f"BROKEN: it took traffic with version {first} of {drained}, and the next change needed {took:.1f} s"
