# A forced removal told nobody

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** After `remove --force` of a running backend, 0 of 20 phones were reset in 15 s, and the server still held every socket.
- **Cause:** A gate closed sockets only for a drain, and nobody polls one that has left the set.
- **Fix:** A gate that finds itself abandoned, or that nobody has polled for 5 s, asks a quorum whether it has left, and closes its sockets on [that word](../fresh-word.md).
- **Test:** `tests/finds/resets/test_forced_removal_tells_nobody.py`.
- **Cost:** None.
