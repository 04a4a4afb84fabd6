# A service whose only backend rebooted took no clients without a quorum

- **Found by:** A model tester, on the fix of [one_boot_passes_for_a_power_cut](one_boot_passes_for_a_power_cut.md), by reading.
- **How it showed:** With two controllers of three down, a small service's only backend would be left out after a reboot.
- **Cause:** That fix could leave out a whole pool.
- **Fix:** Such a pool only ranks below the others of its split.
- **Test:** `tests/finds/placement/test_rebooted_pool_gets_no_clients.py`.
