# Heirs ignore a phone that speaks after a download

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** After a crash, one balancer's restart and a forced removal, 10 and 12 of 45 phones without timestamps were not reset in 20 s.
- **Cause,** by reading: An heir allows 16 KiB beyond its line unless the balancer has proved the orphan, and a new balancer has nothing to prove it by. Accepting any listed 5-tuple could reset a client that has redialled.
- **Test:** `tests/finds/record/test_heirs_ignore_phone_after_download.py`.
- **Status:** Open. No fix has been tried.
