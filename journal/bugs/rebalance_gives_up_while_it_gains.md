# A rebalance gave up after a backend was added

- **Found by:** A model tester.
- **How it showed:** A backend was added during a rebalance. The fullest fell steadily from 4,000 to 3,617, yet after 30 s the command said that closing does not help.
- **Cause:** Progress was measured against the least excess of the whole run. A newcomer lowers the shares, which put that mark out of reach.
- **Fix:** The mark belongs to one roster of backends, weights and boots, and starts again with the next.
- **Test:** `tests/finds/drain/test_rebalance_gives_up_while_it_gains.py`.
