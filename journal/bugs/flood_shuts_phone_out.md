# After a flood, a previous phone's late ACK shut out the next

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** A connected phone got nothing for 15 s.
- **Cause:** Replacing a socket took a cached handshake, which the flood had pushed out.
- **Fix:** Any good cookie may start [the contest](../two-phones.md).
- **Test:** `tests/finds/handshake/test_flood_shuts_phone_out.py`.
- **Cost:** The phone waits 2 s or more.
