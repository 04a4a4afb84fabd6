# With a large store, one reboot stops changes for tens of seconds

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** With 950,000 blocks and links of 100 Mbit/s, changes stopped for tens of seconds where the manual says 1 s.
- **Cause:** All three controllers propose the whole store to the new etcd, and found another before any proposal is through.
- **Fix:** Members propose in turn, beginning with one that needs no other's copy. A turn lasts 0.5 s for each MiB of the store, and nobody founds again before the turns are over. A read that may bring the origin gets as long as its write. Under 1 MiB nothing changes.
- **Not built:** An origin that only names a copy. 0.6.0 would take it for an empty store.
- **Cost:** The store still crosses the network once for each member, and changes wait for that. If the first proposer fails, they wait for its turn too.
- **Test:** `tests/finds/floods/test_reboot_with_many_blocks_stops_changes.py`.
