# A controller with no member read as ready

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** Its disk was full, yet status and doctor passed it, and stopping the next stopped all changes.
- **Cause:** Ready meant that it could read any member.
- **Fix:** It reads only its own. Doctor and an alert report one that is in no quorum. See [refounding.md](../refounding.md).
- **Test:** `tests/finds/cli/test_dead_member_reads_ready.py`.
- **Cost:** A controller answers 503 while its member rejoins.
