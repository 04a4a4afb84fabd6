# After a reboot with an empty disk and a flood, first messages are read again

- **Found by:** A model tester, on 0.5.0, as what remains of [reboot_reads_twice](reboot_reads_twice.md).
- **How it showed:** 11 of 5,000 were, from phones without timestamps.
- **Cause:** Only the disk knew the last boot's seals, and new ones pass one old cookie in 512.
- **Fix:** [Balancers and controllers tell the gate](../spent-cookies.md#a-disk-that-is-lost) in their polls. Controllers keep the seals on their disks.
- **Test:** `tests/finds/handshake/test_lost_folder_reads_twice.py`.
- **The rest:** If no such node is in reach, as in the test's case `alone`, the gate guesses its seals. We had called that unfixable, since a new backend must serve. But it need serve only the handshakes that it [remembers](../overflow.md).
- **Cost:** Until a controller has polled it, and for 70 minutes at most, such a gate refuses a handshake that a flood of millions has pushed out of its overflow.
