# A lower MTU cuts a closed socket's reply short

- **Found by:** The independent check, before 0.6.0.
- **Promise:** C1.
- **How it showed:** Two trials lost the end of a stream. See [lower-mtu-ends-orphan](../lower-mtu-ends-orphan.md).
- **Cause:** A socket that is timing out cuts its next segments to the old size if an ACK comes before its next retransmission. They are refused, and Linux 6.18 then gives up a socket that has no owner.
- **Fix:** The gate drops such an ACK. The retransmission teaches the socket its new MTU, and draws another.
- **Test:** `tests/finds/paths/test_lower_mtu_cuts_reply_short.py`.
- **Cost:** That reply waits for one more retransmission timeout.
