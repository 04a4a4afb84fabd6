# `hover backup` failed on a slow link

- **Found by:** A model tester, on 0.6.1.
- **How it showed:** A backup of 10 MB failed 4 times in 6 over 40 Mbit/s, with "no controller gave an answer".
- **Cause:** All three controllers were asked, and their answers shared the link and one deadline of 5 s.
- **Fix:** An answer that has begun by then may take the 30 s for which its controller goes on sending.
- **Test:** `tests/finds/store/test_backup_fails_on_a_slow_link.py`.
- **Cost:** A controller that stops in mid-answer can hold a command up for 30 s, if no other gives a current one.
- **What is left:** Three copies still share the link. `HOVER_API` with one address avoids that.
