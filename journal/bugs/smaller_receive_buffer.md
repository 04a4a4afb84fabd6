# A server that shrank its receive buffer hung a phone

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** A phone that repeated a segment from 150 KB back was never answered.
- **Cause:** The buffer's size now was taken for the widest window ever offered.
- **Fix:** If the ACK number is exactly the one expected, the sequence number may lag by 64 MiB. The unit test of a stranger's odds multiplied that one line by every ACK number, and so read 2^27.9; it now adds the lines to the rectangle.
- **Test:** `tests/finds/tcp/test_smaller_receive_buffer.py`.
- **Cost:** At most 2^-38 more chance that a stranger fits. Graves keep the narrower bound.
