# An overtaken request gets 200

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** An `add` or `add_service` with an `as_of` from before a list that left it out was carried out. So was a long block from before a short one that had expired.
- **Cause:** `as_of` was compared only with rows that existed, and with bundles in force.
- **Fix:** It is compared with the lists' dates too, and with bundles that have ended.
- **Test:** `tests/finds/changes/test_late_add_overtakes_apply.py`.
