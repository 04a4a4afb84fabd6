# A view that was updated could differ from one that was read afresh

- **Found by:** Running the unit tests' properties on thousands of cases, in a search for tests that fail by chance.
- **How it showed:** `ServiceView.IsTheSameWhateverItIsUpdatedFrom` failed one run in 300.
- **Cause:** An update left a removed member in its entry. Read afresh, the entry goes to the id's latest holder, which may be another former member. Controllers keep each member the latest holder of its id, so we know of no way to this state but the test's raw joins.
- **Fix:** A view in which a member is not the latest holder is always read afresh, as one with two members for an id already was.
- **Test:** `Views.NodesAgreeOnAnIdWhoseLatestHolderLeftFirst`. The property then held on the seed that had failed, and on 120,000 new cases.
