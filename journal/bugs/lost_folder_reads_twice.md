# After a reboot with an empty disk and a flood, first messages are read again

- **Found by:** A model tester, on 0.5.0, as what remains of [reboot_reads_twice](reboot_reads_twice.md).
- **How it showed:** 11 of 5,000 were, from phones without timestamps.
- **Cause:** Only the disk knew the last boot's seals, and new ones pass one old cookie in 512.
- **Fix:** [Balancers and controllers tell the gate](../spent-cookies.md#a-disk-that-is-lost) in their polls. Controllers keep the seals on their disks.
- **Test:** `tests/finds/record/test_lost_folder_reads_twice.py`.
- **Status:** Fixed where a node that knows the seals polls the gate before its first SYN. The rest, the test's case `alone`, is unfixable: a gate that has no disk and hears from no such node cannot tell itself from a new backend, which must serve.
  Whichever two of 1,024 seals it then accepts, one old cookie in 512 has one of them. It takes a flood too.
