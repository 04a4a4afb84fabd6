# Old records reset a container's calls

- **Found by:** A model tester.
- **Promise:** N27.
- **How it showed:** A host gave up an address, and later got it again. 87 of its container's 200 calls to the fleet were then reset.
- **Cause:** Their ports were still on record as those of calls that the host had taken, since a SYN for an address that the host lacked changed no record.
- **Fix:** Such a SYN erases the record.
- **Test:** `tests/finds/own_calls/test_old_record_resets_containers_calls.py`.
