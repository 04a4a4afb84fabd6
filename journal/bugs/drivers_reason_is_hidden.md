# The log dropped a driver's reason for refusing XDP

- **Found by:** A model tester, on 0.5.0.
- **How it showed:** A lack of queues read as "No space left on device".
- **Cause:** The kernel's text was filtered out of libbpf's output.
- **Fix:** It is kept, and logged with the refusal.
- **Test:** `tests/finds/cli/test_drivers_reason_is_hidden.py`.
