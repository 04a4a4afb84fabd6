# `add --wait` passed a backend that no balancer could reach

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** With UDP 6080 to the new host dropped, `add --wait` exited 0. Once the old backend was drained, 0 of 30 phones were served.
- **Cause:** Only balancers find that fault, a second or more later, and no complaint counted as health.
- **Fix:** [The same 3 s](undrain_wait_passes_bad_build.md), which leave balancers time to poll the newcomer and report.
- **Test:** `tests/finds/cli/test_add_wait_passes_blocked_backend.py`.
- **Cost:** As there.
