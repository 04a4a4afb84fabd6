# A crashed backend's successor read its messages

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** 9 to 15 of 5,000, once the ids were used up and the successor had met a flood.
- **Cause:** It was given the id at once, and one old cookie in 512 passed its seal.
- **Fix:** [An id rests](reused_id_strays.md) for longer than any cookie lasts. Seals on disk did not help, since the successor has another disk.
- **Test:** `tests/finds/placement/test_two_servers_read_one_message.py`.
