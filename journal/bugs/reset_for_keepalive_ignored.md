# A reset in answer to a keepalive was bounced

- **Found by:** A model tester.
- **How it showed:** A server that had never written kept a rebooted device's connection until its keepalives ran out, though the device answered each with a RST, as lwIP does.
- **Cause:** That RST acknowledges the keepalive's number, which is one before the server's first byte. The gate let an ACK lag only by as much as the server had sent.
- **Fix:** With the very next sequence number, an ACK may always lag by one. Ignoring a RST's ACK, as Linux does, would have let the last phone on a 5-tuple reset the next more easily.
- **Cost:** None.
- **Test:** `tests/finds/tcp/test_reset_for_keepalive_ignored.py`.
