# A client's half close hid a server that hangs up

- **Found by:** A model tester.
- **How it showed:** Clients sent a request and closed their half. A server that answered none stayed `up`, and failed 510 of 1,500. No release had this bug.
- **Cause:** The first fix for one-way protocols counted a connection as served if its client had sent bytes and closed first.
- **Fix:** Such a connection is not served, as in 0.6.0. One-way servers are spared in another way. See [Blaming a server](../blaming-a-server.md).
- **Cost:** None.
- **Test:** `tests/finds/health/test_half_close_hides_a_hang_up.py`.
