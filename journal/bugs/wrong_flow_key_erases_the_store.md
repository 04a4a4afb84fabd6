# One start with a wrong flow key erased the store

- **Found by:** A model tester, before format 2 was released.
- **How it showed:** All three controllers were started with a wrong flow key, and then with the right one. The set and its log were on none of their disks.
- **Cause:** Each start kept the file that it could not read as `copy.damaged`, in place of the last such file.
- **Fix:** A file whose first signature is wrong is kept under a name made from its contents. A controller that cannot read `copy` takes the latest of those that it can.
- **Test:** `tests/finds/channel/test_wrong_flow_key_erases_the_store.py`.
