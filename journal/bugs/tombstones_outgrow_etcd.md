# Tombstones outgrew etcd, and the next reboot wedged the store

- **Found by:** A model tester, on c9ce962.
- **Promise:** P2, P3.
- **How it showed:** Backends at ever new addresses were added and removed. A controller's reboot held changes up for 5 s after 128,000 addresses and for 12 s after 384,000. After 512,000 the controllers founded cluster after cluster, and took no change in the minute that the test waited.
- **Cause:** A tombstone stayed for 30 days however many there were, and a recovery sends all records to etcd in one request of 64 MB at most. At 20 changes a second with new addresses, that is reached in under a day.
- **Fix:** Beyond 131,072 the oldest go however young they are. Collection follows the number of rows that change, and not of versions, one of which can hold 16,384 rows. The price is that a backup from before so many removals is refused. Sending the origin in pieces would only have moved the limit to the nodes' memory.
- **Test:** `Tombstones.TheirNumberIsBoundedHoweverYoungTheyAre`.
