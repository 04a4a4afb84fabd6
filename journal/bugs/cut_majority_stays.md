# Balancers that lack a backend and a detour stayed while under half did better

- **Found by:** A model tester, from the limit of [partly_cut_balancer_stays](partly_cut_balancer_stays.md).
- **How it showed:** Two balancers of three were cut off from one backend and from their peers. Both stayed in ECMP, and 21 of 100 connections hung. With one cut off, none did.
- **Cause:** A balancer that had lost over half of the gates left for one better peer. With any fewer lost, even a third, half of the fleet had to do better.
- **Fix:** [A third of the fleet](../one-withdrawal-rule.md) is always enough to leave the phones to. A first fix, which asked for up to half, still left two of three in for one gate in eight.
- **Cost:** Fewer than half of the balancers may have to carry everything.
- **What is left:** Over two thirds of the balancers still stay for a small share of the gates: three of four do for one gate in eight, and that gate's phones on them wait. Leaving would stake all phones on a capacity that no node knows.
  The present load is no guide, since the move itself brings lookups, and a flood can begin at any time.
- **Test:** `tests/finds/balancer/test_cut_majority_stays.py` and `Withdrawal.MostBalancers*`.
