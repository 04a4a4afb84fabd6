# After a reboot with an empty disk and a flood, first messages are read again

- **Found by:** A model tester, on 0.5.0, as what remains of [reboot_reads_twice](reboot_reads_twice.md).
- **How it showed:** 11 of 5,000 were, from phones without timestamps.
- **Cause:** Only the disk knew the last boot's seals, and new ones pass one old cookie in 512.
- **Fix:** [Balancers tell the gate](../spent-cookies.md#a-disk-that-is-lost) in their polls.
- **Test:** `tests/finds/record/test_lost_folder_reads_twice.py`.
- **Status:** Open if no balancer that knows them polls the gate before its first SYN, as when all have restarted too. That is a choice, and no proof: the backend set could keep the seals, at a commit for each boot.
