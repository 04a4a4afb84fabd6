# A restarted gate whose pool no service named relayed nothing

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** Its way to the router failed, it sent no probe, and all 40 phones hung.
- **Cause:** It had no open door to probe from.
- **Fix:** The same as for [a second service](second_services_replies_stay_lost.md).
- **Test:** `tests/finds/paths/test_retired_pool_relays_no_replies.py`.
- **Cost:** None.
