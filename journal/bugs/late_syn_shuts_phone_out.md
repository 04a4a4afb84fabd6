# A previous phone's late SYN and ACK shut out the next

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** A connected phone got nothing for 15 s, with no flood.
- **Cause:** They took the socket, and only the latest SYN could take it back.
- **Fix:** Any good cookie may start [the contest](../two-phones.md).
- **Test:** `tests/finds/handshake/test_late_syn_shuts_phone_out.py`.
- **Cost:** The phone waits 2 s or more.
