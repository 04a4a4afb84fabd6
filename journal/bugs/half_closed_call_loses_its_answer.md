# A host's half-closed call loses its answer if its NAT has changed it

- **Found by:** A model tester, in [the fix for idle translated calls](short_calls_deafen_a_translated_call.md).
- **Promise:** B6, and [calls from a backend](../../docs/services.md#calls-from-a-backend).
- **How it showed:** A draining host's calls passed a NAT rule, sent a request and shut their side. After 18,000 short calls in 12 s, 10 of 10 never got their answer. After 1,000, all did.
- **Cause:** `hover_note_translation()` takes every state but `ESTABLISHED` for brief, and keeps only the latest 8,192 such calls. A half-closed call sends nothing that would renew its entry.
- **Test:** `tests/finds/own_calls/test_half_closed_call_loses_its_answer.py`.
- **Status:** Fixed, since [the address is no longer local](../own_calls/foreign-address.md). Before that: Open. An untried fix is to count a call as closing only once its server's FIN or RST has come.
