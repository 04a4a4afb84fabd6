# Retiring one backend takes every gate away

- **Found by:** A model tester, on 7e18cb0.
- **Promise:** K7, I2, B6.
- **How it showed:** deploy.md says to retire a backend by `remove --wait` and step 4 of "Take a gate away". Run as written, 20 of 20 phones of the other backends got no answer. With `BACKENDS` set to the one host, all did.
- **Cause:** Step 4 loops over `$BACKENDS`, which the page has set to the whole fleet.
- **Fix:** The step's loop is over `ADDRESS` if that is set, and the manual sets it.
- **Test:** `tests/finds/cli/test_retiring_takes_every_gate.py`.
- **Cost:** None.
