# A gate's counter of served connections falls

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** `hover_gate_served_connections_total` fell from about 512 to 500 when a service was removed.
- **Cause,** by reading: It is a sum over the doors that are open now.
- **Test:** `tests/finds/clients/test_served_counter_goes_backwards.py`.
- **Status:** Open. No fix has been tried.
