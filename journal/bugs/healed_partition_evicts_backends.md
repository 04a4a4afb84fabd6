# A partition that healed got its backends evicted

- **Found by:** A model tester.
- **How it showed:** Four backends of ten were cut off for 7 s, so none was evicted. When the cut healed, up to three were, and their clients were reset.
- **Cause:** Silence went on counting while over a third were lost. After the heal, gates are heard one by one, so for a moment a third or fewer were silent, and all were overdue.
- **Fix:** The counts start again for as long as over a third are lost.
- **Same mistake:** The third was only of the fleet, so a cut could take a whole pool. A pool of several is now spared while all of it is silent.
- **Wrong turn:** We first applied the third to each pool. A model tester showed that a pool of one or two, such as any canary, then never had a dead backend evicted.
- **Tests:** `tests/finds/resets/test_healed_partition_evicts_backends.py`, which shows a race, and two cases in `tests/unit/control_eviction_test.cpp` that do not depend on one.
