# A capped backend connected phones that it could not serve, while others had room

- **Found by:** A model tester, on 0.6.1 before its release.
- **How it showed:** About 30 of 120 phones hung at a canary with a cap of 10, or at any capped backend once the controllers had been down for 30 s.
- **Cause:** A SYN left its pool only after a poll had found that full. And gates were invited to pass SYNs on only while the controllers' weights lasted.
- **Fix:** The set says whether gates may pass SYNs on. A SYN that twelve gates of a pool have turned away goes to the split's other pools, if all of that pool has caps.
- **Test:** `tests/finds/placement/test_cap_strands_phones_beside_room.py`.
- **Cost:** Under balancing by connections or load, a SYN [still leaves its pool only after a poll](crowded_pool_floods_its_canary.md).
