# A backend was evicted after eviction had been switched off

- **Found by:** A model tester.
- **How it showed:** One controller lost its link for 1.2 s just as an eviction fell due. The operator's `--evict-silent-after-s 0` became version 4, and the eviction version 5.
- **Cause:** The eviction could wait 3 s for the store, and was checked only against the backend's own record.
- **Fix:** It is refused if the setting has been given since it was decided. It also waits for only 0.5 s, since the backend may be heard meanwhile.
- **Tests:** `tests/finds/resets/test_eviction_after_it_is_switched_off.py`, and `AnEvictionYieldsToALaterSetting` in `tests/unit/control_services_test.cpp`.
