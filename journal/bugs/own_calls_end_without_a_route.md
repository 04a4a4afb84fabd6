# Ten seconds without a route end a host's own calls

- **Found by:** A model tester, in [the fix for a host's own calls](../own-calls.md). In 0.6.0 such calls were refused.
- **Promise:** C1.
- **How it showed:** A host that shares a service's address lost its default routes for 10 s. Its kernel gave up all ten of its calls to another pool. A host with no gate kept all ten.
- **Cause:** `route_own_call` drops with `TC_ACT_SHOT` when it finds no route. TCP takes that for a full queue and aborts after 15 tries, as it [once did for replies](no_route_for_ten_seconds.md).
- **Test:** `tests/finds/own_calls/test_own_calls_end_without_a_route.py`.
- **Fix:** It loses the segment silently, as `let_out` does.
