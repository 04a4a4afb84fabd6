# A drain's first try undid a later undrain

- **Found by:** A model tester, on 7e18cb0.
- **How it showed:** A proxy held up a drain's request after TLS's first exchange. The command failed with "it is safe to run this again". It was run again, and then `undrain`. When the first request arrived, it was committed, and the backend drained again.
- **Cause:** Each run has a new `request_id`, and a controller took a request for 30 s after the connection's start, while the command gives up after 5 s.
- **Fix:** A request says how long its sender will still wait (`Hover-Patience-Ms`). The client takes that as it writes, after TLS's handshake, and the server counts it from before its own part of that handshake. So the server's expiry is never the later one, and no clocks need agree. The committer begins no call to etcd for it after that. A call that is already under way compares the log's head, so it comes before any later request or not at all. Every change and restore gets this. It is a header, since earlier controllers refuse unknown fields.
- **Options that lost:** A fence on the version that the command has read. It needs no clock, but an `undrain` that finds nothing to undo makes no version, and each clash costs a retry.
- **Cost:** The third controller that a command tries has 1 s to commit, and had 3 s that nobody waited for.
- **What that left:** A command that is interrupted by a signal leaves its request good for the rest of its 5 s.
- **Second fix:** In format 2 every request is dated, so the fence that had lost now works. A command sends the date that it read, and its request [cannot alter what was asked for since](../dated-requests.md#a-request-that-outlives-its-sender).
- **Test:** `tests/finds/changes/test_late_first_try_undoes_undrain.py`.
