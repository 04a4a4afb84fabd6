# After very many connections, late copies reopen a closed one

- **Found by:** A model tester, on 0.5.0, as what remains of [late_syn_read_twice](late_syn_read_twice.md).
- **How it showed:** At a gate sized for 4,000 connections, copies of a SYN and first segment that came 60,000 connections later were read again.
- **Cause:** The table of spent cookies is bounded. At the default size it has forgotten under one in a billion after 500,000 later connections, and one in 2,000 after a million.
- **Test:** `tests/finds/record/test_forgotten_cookie_read_twice.py`.
- **Fix:** [The seals turn](../spent-cookies.md#seals-that-turn) before a spent cookie is forgotten.
- **Status:** Fixed where there is no flood. Within 35 minutes of one, [bounded memory must accept some copies or refuse some phones](../spent-cookies.md#what-cannot-be-done), at the odds above. That is the test's case `flood`.
