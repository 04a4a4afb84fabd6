# A drain that only its gate has is lost if the gate returns after the recovery

- **Found by:** A model tester, on bd467ff.
- **Promise:** B7, B11. [Guarantees](../../docs/guarantees.md#4-an-acknowledged-change-lasts-and-spreads-within-3-s) said that a change survives on a gate that returns.
- **How it showed:** The controllers lost their disks, and the set returned from a balancer that had missed a drain. The gate had confirmed it, and its process was down for the recovery. It returned seconds later, with no request in between, and the backend stayed active.
- **Cause:** an epoch opens once every listed balancer is heard, and gates are not waited for. The gate's set is then older than the store's, and only a newer one is merged (`Batch::restore`).
- **Fix:** In format 2 a recovery rewrites no date, and the gate [offers its copy](../records-and-their-join.md#offers) until the store covers it. In format 1 a controller cannot fetch the gate's set in time, since the gate replaces it at the first poll of any balancer, and to wait for every gate would let one dead backend hold up a recovery.
- **What failed:** A gate whose entry a new epoch altered kept its former set, and offered it to the controllers for a minute. They merged it if it dated a request for that gate later than the store did (1c4edd7, 150 lines). That passed this test 5 times of 5.
  Within ten minutes a model tester showed it [draining another backend again and resetting its phones](offered_set_revives_a_drain.md), which is worse than a lost drain, and [passing over a second gate](second_offer_is_passed_over.md). It was taken out.
  To merge only the gate's own entry would cure the first, and was not tried. It would still start a drain that nobody then asks for, if the undrain was lost everywhere.
- **Test:** `tests/finds/store/test_returning_gate_is_overruled.py`.
