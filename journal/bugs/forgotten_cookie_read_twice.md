# After very many connections, late copies reopen a closed one

- **Found by:** A model tester, on 0.5.0, as what remains of [late_syn_read_twice](late_syn_read_twice.md).
- **How it showed:** At a gate sized for 4,000 connections, copies of a SYN and first segment that came 60,000 connections later were read again.
- **Cause:** The table of spent cookies is bounded. At the default size it has forgotten under one in a billion after 500,000 later connections, and one in 2,000 after a million.
- **Test:** `tests/finds/handshake/test_forgotten_cookie_read_twice.py`.
- **Fix:** [The seals turn](../spent-cookies.md#seals-that-turn) before a spent cookie is forgotten.
- **Status:** Fixed. In 0.6.0 a flood stopped the seals, which is the test's case `flood`. Now [they never stop](../spent-cookies.md#seals-that-never-stop).
