# A gate that restarts after a small flood never greets a waiting phone

- **Found by:** A model tester, on 0.5.0.
- **How it showed:** After 3,000 fake SYNs and a restart of the gate, 40 of 40 phones whose last ACK was lost were not greeted in 45 s.
- **Cause:** The next process knew only the latest 2,048 SYNs.
- **Fix:** Every handshake that is to be asked again has a seat in [a map that the next process takes over](../who-is-asked-again.md).
- **Cost:** 3.8 MB by default.
- **Test:** `tests/finds/handshake/test_restart_after_flood_never_greets.py`.
