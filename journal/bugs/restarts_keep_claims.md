# Each restart gave every old claim a new hour

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** With a restart every 20 minutes, 243 claims were held 100 minutes after their connections had gone.
- **Cause:** The file held only hashes.
- **Fix:** It holds each claim's seconds left, and is written each minute while any is running down. 0.4.0's file is still read.
- **Test:** `tests/finds/claims/test_restarts_keep_claims.py`.
- **Cost:** Two bytes a claim. A restart can add a minute. 0.4.0 ignores the new file, and so resets fewer phones after a reboot.
