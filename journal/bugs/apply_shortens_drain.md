# A retried `apply` shortened other drains

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** An `apply` that changed nothing, with `waited_ms` of 118 s, reset 19 phones 10 s into a drain of 120 s.
- **Cause:** The controller backdated every drain that the answer vouches for, which for `apply` is all in the set.
- **Fix:** An `apply` backdates only the drains that it began. Comparing a drain's counter with the answer's version would not do: a change that alters nothing gets the version of the last one that did.
- **Test:** `tests/finds/drain/test_apply_shortens_drain.py`.
- **Cost:** If an `apply` is answered from the log, only its first 8 drains are backdated again. The others can end late, never early.
