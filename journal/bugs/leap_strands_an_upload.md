# An upload hung while its gate's process was down

- **Found by:** A model tester, in the fix for [stale_entries_never_end](stale_entries_never_end.md). No release has it.
- **How it showed:** Phones without timestamps lost their uplink for 0.3 s while their gate's process was down. 7 of 8 uploads hung.
- **Cause:** The next ACK leapt, so a lookup made the entry anew, with no slack behind. The retransmission fitted no entry, and the gate could answer no lookup.
- **Fix:** An entry that replaces one of the same gate's reaches back to where that one did, by up to 256 KiB.
- **Test:** `tests/finds/lookups/test_leap_strands_an_upload.py`.
