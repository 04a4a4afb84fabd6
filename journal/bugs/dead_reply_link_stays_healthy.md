# A backend whose reply link had died stayed healthy

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** 5 s after a second link lost its carrier, 17 of 40 new phones never connected.
- **Cause:** The probe asked only whether there was a route, and Linux keeps one whose link is down.
- **Fix:** The programs note the device by which each family's probe would have left. The gate is `not_wired` in that family while that device has no carrier.
- **Test:** `tests/finds/paths/test_dead_reply_link_stays_healthy.py`.
- **Cost:** None. **What is left:** a next hop that is dead behind a live link is still missed.
