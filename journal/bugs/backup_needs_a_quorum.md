# A backup needed a quorum

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** A controller that had restarted without one answered 503, though its disk was whole.
- **Cause:** Only a quorum's reads filled the ledger.
- **Fix:** Without a quorum the chain is read from etcd's files. See [refounding.md](../refounding.md).
- **Test:** `tests/finds/store/test_backup_needs_a_quorum.py`.
- **Cost:** Such a backup may hold one last change that was never acknowledged.
