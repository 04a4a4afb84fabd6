# A flood on a service that was being removed was charged to the default one

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** 12 to 23 of the default service's 30 moved connections lost a packet.
- **Cause:** All closed doors shared one number, and so had no service.
- **Fix:** A closed door keeps a number of its own.
- **Test:** `tests/finds/floods/test_flood_on_removed_service_is_charged_to_default.py`.
- **Cost:** None.
