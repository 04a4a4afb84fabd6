# One FIN in 256 of a lost splice was answered in the host's numbers

- **Found by:** CI, where one shard of the unit tests failed once and its output was cut off. Repeating each of the shard's 44 tests that touch the kernel, files or clocks showed which.
- **How it showed:** `GateMoves.AFinIsAcknowledgedThoughLaterConnectionsHavePushedOutItsSplice` failed 48 runs of 1,971. The ACK's number was a few million too high, so a phone would repeat its FIN until it gave up. No byte is lost.
- **Cause:** A [lost splice](late_move_loses_splice.md) was rebuilt only for a FIN that its TIME_WAIT did not own. But a socket owns a segment with the exact sequence number and an ACK up to 16 MB old, and the host's first number is that little ahead of the cookie once in 256. The test makes eight such connections.
- **Fix:** A FIN whose ACK lags by over 64 KiB rebuilds the splice too.
- **What is left:** One in 65,536 still fits. A smaller lag is what a reordered FIN of an unspliced connection has.
- **Wrong guesses:** The machine's load, and rapidcheck's random seeds. Then 596 runs in 25 s all passed, which seemed to refute the odds. The kernel's first number is a hash plus a clock that wraps in 275 s, so each 5-tuple fails for one second of those, in every process at once.
- **Test:** `GateMoves.AFinIsAcknowledgedThoughItsLostSpliceShiftedLittle`, which always failed.
