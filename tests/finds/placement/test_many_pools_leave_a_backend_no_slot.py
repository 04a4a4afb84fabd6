"""B14, H1, H2. A table is exact to 5% at worst, and a weight too small for that is refused. A pool has weights of 1,
520 and 520. Once 600 other pools exist, each of two backends with weights 1 and 30, its light backend has no slot and
gets no connection. Nothing is refused. In the control the other pools' weights are equal. Their hosts are not
running."""

import time

from pools_kit import TRIGGER, backend, fleet_of, outcomes
OTHER_POOLS = 600


@TRIGGER
def test_a_light_backend_gets_its_share_whatever_the_other_pools_are(tmp_path, trigger):
    members = [(backend(index), "chat", weight) for index, weight in enumerate((1, 520, 520))]
    for pool in range(OTHER_POOLS):
        for place, weight in enumerate((1, 30) if trigger else (15, 15)):
            members.append((f"10.128.{8 + pool // 100}.{1 + 2 * (pool % 100) + place}", f"pool{pool}", weight))
    with fleet_of(tmp_path, balancers=2) as fleet:
        (tmp_path / "fleet.toml").write_text("".join(
            f'[[backend]]\naddress = "{address}"\npool = "{pool}"\nweight = {weight}\n'
            for address, pool, weight in members))
        fleet.hover("apply", tmp_path / "fleet.toml", "--force")
        fleet.hover("service", "split", "default", "chat=100")
        time.sleep(10)

        landed = outcomes(fleet.calls(count=20820, rate=1000))
        print(landed)
        assert landed["backend:1"] + landed["backend:2"] > 20700
        assert landed["backend:0"] >= 5, f"BROKEN: backend:0 was due 20: {dict(landed)}"
