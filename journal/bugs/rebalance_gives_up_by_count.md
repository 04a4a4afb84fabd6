# A rebalance that was nearly done said that closing does not help

- **Found by:** `test_a_rebalance_evens_out_the_load_and_ends`, which failed now and then. One run reset 625 of 600 connections, and gave up at 1.12 times the share.
- **Cause:** `Rebalancer::judge` stopped once it had closed as many connections as there were. Under `--balance weight` a third of the clients return to the full backend, so that test needs about 590 closes of the 600 allowed.
- **Fix:** Only closes that gain nothing count, and each pool is judged by itself ([paced closing](../paced-closing.md#when-to-give-up)).
- **Same mistake:** A large pool's connections raised the limit for a small one, and caps were ignored. A pool of 100 clients took 3,004 resets for no gain. A share now allows for caps, and a pool that gets no new connections is left alone.
- **Tests:** that one, unchanged, and `ItGoesOnForAsLongAsItGainsHoweverManyItCloses` and its neighbours in `tests/unit/control_rebalancer_test.cpp`.
