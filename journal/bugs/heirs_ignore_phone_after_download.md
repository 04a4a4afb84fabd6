# Heirs ignore a phone that speaks after a download

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** After a crash, one balancer's restart and a forced removal, 10 and 12 of 45 phones without timestamps were not reset in 20 s.
- **Cause,** by reading: An heir allows 16 KiB beyond its line unless the balancer has proved the orphan, and a new balancer has nothing to prove it by. Accepting any listed 5-tuple could reset a client that has redialled.
- **Fix:** A balancer that has no evidence asks the heirs too. A line with the 5-tuple makes it seek every member's no, and only that proof draws the reset.
- **Cost:** Up to 2,000 more questions a second from each balancer, for an hour after a boot has ended. With over 200 such boots it asks none.
- **Test:** `tests/finds/resets/test_heirs_ignore_phone_after_download.py`.
