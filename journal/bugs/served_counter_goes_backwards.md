# A counter of served connections fell

- **Found by:** A model tester.
- **How it showed:** `hover_gate_served_connections_total` fell from about 512 to 500 when a service was removed. Prometheus takes that for a restart.
- **Cause:** It was a sum over the doors that were open.
- **Fix:** The gate keeps one total.
- **Test:** `tests/finds/cli/test_served_counter_goes_backwards.py`.
