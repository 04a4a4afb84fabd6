# A command said "Already so", and reset every client

- **Found by:** A model tester.
- **How it showed:** `service remove --deadline-s 2` on a service that was draining already.
- **Cause:** The description of a change compared a service's state, but not its removal's deadline.
- **Fix:** It says when the deadline counts afresh.
- **Test:** `tests/finds/cli/test_new_service_deadline_reads_as_no_change.py`.
