# A new deadline left a service closing

- **Found by:** Reading, in 0.6.1.
- **How it showed:** `service remove --deadline-s 600` succeeded for a service that was `closing`, and all 20 of its clients were reset within seconds.
- **Cause:** A repeated removal kept the stage that it had reached, even with a new deadline.
- **Fix:** A new deadline returns the service to `draining`, as it starts a backend's drain afresh. The answer waits for older words to lapse.
- **Test:** `tests/finds/drain/test_new_deadline_leaves_a_service_closing.py`.
