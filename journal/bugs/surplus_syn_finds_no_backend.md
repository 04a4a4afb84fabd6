# A SYN that was passed on for the shares' sake was never answered

- **Found by:** A model tester, before 0.6.0 was released.
- **How it showed:** Two backends had weights of 100 and 10, and reused ports left the small one behind. Some ports then could not connect, with no fault in the fleet.
- **Cause:** A gate bounced every further arrival of a SYN that it had [passed on](../shares-and-reuse.md#passing-syns-on). But a SYN gets 24 more draws from the table, and at those weights all are the large backend for one 5-tuple in ten.
  Each retry took the same way. The same went for any SYN if the only other backend's queue was full.
- **Fix:** The gate answers a SYN that its own balancer brings back in a later round. Every gate in between has refused that copy, so none has answered it.
- **Test:** `tests/finds/placement/test_surplus_syn_finds_no_backend.py`.
- **Cost:** Lopsided weights are evened out more slowly.
