# A rewritten timestamp outranked the right entry

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** A crashed backend's packet went to the member whose stamp its echo happened to be.
- **Cause:** A stamp was followed before any entry was read.
- **Fix:** The entry of a connection with foreign timestamps comes first. See [Ranking evidence](../ranking-evidence.md). Chance remains on a balancer that has no entry yet.
- **Test:** `tests/finds/lookups/test_rewritten_echo_strays.py`.
- **Cost:** Each stamped packet reads one more word, from a 32 KiB bitmap.
- **Status:** Open on a balancer that has no entry, which is the test's marked case `moved`. The other gate bounces the packet. We have no proof that no fix exists.
  Asking the stamp's gate first would stall every stamped connection while that gate's process is down. The filter of claims cannot help, since it does not say which gate claims a flow.
  Gates could claim the connections whose echoes are foreign in a list of their own, which needs a new message.
- **Built and rejected:** Asking the stamp's gate first passes the test, and makes every moved connection need a lookup. See [the trials](../placing-trials.md).
