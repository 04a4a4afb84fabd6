# `undrain --wait` passed a dead server in a pool that no service named

- **Found by:** A model tester.
- **How it showed:** Nothing listened, yet the backend read `serving`. After the split that followed, all 20 new clients failed.
- **Cause:** A gate with no doors finds no fault, and that counted as serving.
- **Fix:** Such a backend is `spare`, and never `serving`. The wait fails at once, and says to give the pool 0%.
- **Cost:** A script that waits for a spare backend must name its pool first.
- **Test:** `tests/finds/cli/test_wait_passes_a_dead_server_in_an_idle_pool.py`.
