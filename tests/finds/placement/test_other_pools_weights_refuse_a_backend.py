"""H2. A weight is refused if it would get under 20 slots of its table. But the check adds up the weights of all pools.
With 53 backends of weight 1,000 in one pool, a backend of the default weight cannot be added to a pool of its own,
whose whole table it would have. The control has 50 such backends. Their hosts are not running."""

from pools_kit import TRIGGER, backend, fleet_of


@TRIGGER
def test_a_pools_only_backend_is_not_too_light(tmp_path, trigger):
    with fleet_of(tmp_path, "--weights", "1000", "--spare-backends", 1, balancers=1, backends=1) as fleet:
        others = [f"10.128.8.{index + 1}" for index in range(52 if trigger else 49)]
        fleet.hover("backend", "add", *others, "--weight", 1000)

        done = fleet.exec("operator", "hover", "backend", "add", backend(1), "--pool", "media", check=False)
        assert done.returncode == 0, f"BROKEN: {done.stderr}"
