# Each refresh of a block list grows etcd's memory

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** 300 refreshes of 50,000 IPv6 addresses took etcd from 29 MB to 624 MB, which it kept.
- **Cause,** by reading: etcd's snapshots are counted in entries, whatever their size. Ordering only a digest through etcd could commit bytes that no majority holds.
- **Test:** `tests/finds/clients/test_feed_refreshes_grow_etcd.py`.
- **Status:** Open. No fix has been tried.
