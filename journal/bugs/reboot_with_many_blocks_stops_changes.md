# With a large store, one reboot stops changes for tens of seconds

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** With 950,000 blocks and links of 100 Mbit/s, changes stopped for tens of seconds where the manual says 1 s.
- **Cause,** by reading: All three controllers propose the whole store to the new etcd, and found another before any proposal is through.
- **Test:** `tests/finds/control/test_reboot_with_many_blocks_stops_changes.py`.
- **Status:** Open. No fix has been tried.
