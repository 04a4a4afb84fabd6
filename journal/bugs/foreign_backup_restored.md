# Another fleet's backup was restored

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** A second site with the same service address: the restore succeeded, and 0 of 40 phones got answers.
- **Cause:** Only the service's address was compared.
- **Fix:** A backup names its fleet by a digest of the flow key. One from an older release must share a backend or a request with a fleet that has any.
- **Test:** `tests/finds/store/test_foreign_backup_restored.py`.
- **Cost:** Nothing.
