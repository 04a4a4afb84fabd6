# A small SYN flood left a capped backend out

- **Found by:** A model tester.
- **How it showed:** With a cap of 1,000 and 6,000 fake SYNs a second, a nearly empty backend read as `unanswered`.
- **Cause:** Fakes held its places, so it passed real SYNs on and fell behind, and the fakes then counted as failed clients. A gate without room was to be excused, but it looked just after it had made room.
- **Fix:** It looks before that. And in a flood, unfinished SYNs count only if no handshake at all finishes. See [Blaming a server](../blaming-a-server.md).
- **What is left:** Fakes still hold its places, so in such a flood the backend gets less than its share.
- **Cost:** None.
- **Test:** `tests/finds/placement/test_fake_syns_leave_capped_backend_out.py`.
