# A restart of the gate forgot which old cookies were still good

- **Found by:** A model tester, before 0.6.0.
- **How it showed:** A phone's last ACK was lost, and it stayed silent while the seals turned. After a restart of the gate's process, a flood and 60,000 connections, its first message drew a reset.
- **Cause:** Only the process had the list of [reprieves](../spent-cookies.md#seals-that-turn), so nobody wrote its record again.
- **Fix:** The list is stored with the seals. A new process also takes it from the cache.
- **Test:** `tests/finds/handshake/test_restart_forgets_reprieve.py`.
