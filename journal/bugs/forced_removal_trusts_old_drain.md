# A forced removal took a drain that was called off for its confirmation

- **Found by:** A model tester, in a record of a drain, an undrain and a forced removal within 0.2 s: a phone that dialled after the removal's answer reached that backend.
- **How it showed:** With the backend and one balancer cut off, `hover backend remove --force` exited 0, and the backend went on taking new phones.
- **Cause:** `GateWatch::unconfirmed` takes any last answer that names a drain for a removed gate's refusal, even if that drain has been called off since.
- **Fix:** An answer from before the removal counts only if it names the drain that the removal ended. A refusal for ill health was its twin, and no longer counts either.
- **Test:** `tests/finds/drain/test_forced_removal_trusts_old_drain.py`.
