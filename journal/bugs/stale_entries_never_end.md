# A tracking entry outlived its connection, and took packets from behind it

- **Found by:** A reading of [the odds](../loose-entries.md#the-odds).
- **How it showed:** On a reused 5-tuple without stamps, one connection in 11,000 fitted the other's entry. Either the live one's packets went to the former backend's host, or a late packet of the closed one went to the new backend's.
- **Cause:** An entry stayed until its bucket was full. And one that was made in mid-stream, or had moved, reached 256 KiB behind any segment that a gate had confirmed.
- **Fix:** [A sweep outdates the entries of connections that have ended](../loose-entries.md#entries-that-end), and no entry reaches behind the 64 KiB in which it was made.
- **Test:** `AnEntryLeadsNowhereOnceItsConnectionHasEnded` and `AnEntryThatIsMadeInMidStreamTakesNoLateSegmentEither` in `tests/unit/balancer_evidence_test.cpp`.
- **Cost:** The control thread reads up to 10,000 buckets a second. A retransmission from before an entry was made needs one more lookup.
- **Status:** Open until the sweep comes by, which takes up to about 25 s at the default size. `NorDoesItInTheSecondsAfterThat` is marked.
- **Built and rejected:** Asking before each use of an entry needs a lookup for each packet. See [the trials](../placing-trials.md).
