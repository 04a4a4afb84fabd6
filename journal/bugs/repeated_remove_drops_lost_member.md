# A repeated `remove` dropped a lost member without a drain

- **Found by:** A model tester, on c9ce962.
- **Promise:** C1.
- **How it showed:** A former backend was added again, and the store lost that. An unforced `remove` found it gone. When the lost copy turned up, the backend was removed at once, so its gate could get the word to reset its phones.
- **Cause:** Such a request dates both the removal and its end. The join held only the removals of the store's own members.
- **Fix:** It is held too if the other history added the backend after the store's last real removal of it. An older copy still brings nothing back.
- **Test:** `TwoHistories.ARemovalThatFoundNoMemberOnlyDrainsOneThatALostRequestHadAdded`.
