# A NAT chain on a backend reset every phone

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** With Docker's masquerade, or an empty NAT chain beside a stateful rule, 40 of 40 phones connected and were reset, while the backend read healthy.
- **Cause:** NAT's input hook takes from a packet any socket whose port is not the flow's, and the request that the gate attaches has none yet.
- **Fix:** The gate splices: it plays the handshake to the kernel, which makes the socket as usual. See [who-makes-the-socket.md](../who-makes-the-socket.md).
- **Test:** `tests/finds/tcp/test_nat_table_resets_every_phone.py`.
- **Cost:** A spliced connection costs about half as much again to open and close.
