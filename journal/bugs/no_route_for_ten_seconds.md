# Ten seconds without a route reset every phone

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** With the backend's default route gone for 13 s, 40 of 40 phones were reset. Plain TCP survived.
- **Cause:** The egress filter dropped with `TC_ACT_SHOT`, which TCP takes for a full queue: it tries twice a second, and aborts after 15 tries.
- **Fix:** What cannot leave is lost silently (`TC_ACT_STOLEN`), so TCP backs off as for any loss. See [stamps-that-heal.md](../stamps-that-heal.md).
- **Test:** `tests/finds/paths/test_no_route_for_ten_seconds.py`.
- **Cost:** After a long outage a reply waits for TCP's backoff, as it would with no gate.
