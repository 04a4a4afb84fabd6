# Clients must get in after a power cut

- **Found by:** Nobody. This guards the price that a stricter fix of [the old disk on an island](old_disk_on_an_island.md) would have.
- **Test:** `tests/finds/drain/test_power_cut_lets_phones_in.py`. It fails with `experiments/unconfirmed-boots-wait.patch`; see [the figures](../unconfirmed-boots.md#the-strict-rule-measured).
