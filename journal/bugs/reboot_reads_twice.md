# After a reboot and a flood, first messages were read again

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** 10 of 5,000 were.
- **Cause:** The boot was hashed into a seal of ten bits, so one old cookie in 512 passed.
- **Fix:** Seals count on from boot to boot, on disk: see [spent cookies](../spent-cookies.md). The test also runs with a cache that the flood overflows.
- **Test:** `tests/finds/handshake/test_reboot_reads_twice.py`.
- **What is left:** [lost_folder_reads_twice](lost_folder_reads_twice.md), which is open.
