# A starved balancer lost the SYNs that gates passed on

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** Under `--balance connections`, with 1% of a core, about 1,200 of 6,000 clients got no answer in 10 s.
- **Cause:** XDP invited gates to pass SYNs on, and only the starved threads take bounces.
- **Fix:** A starved balancer invites none.
- **Test:** `tests/finds/placement/test_starved_balancer_loses_passed_syns.py`.
- **Cost:** Only the weights steer its SYNs meanwhile. A full gate still bounces.
