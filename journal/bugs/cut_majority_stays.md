# Balancers that lack a backend and a detour stayed while under half did better

- **Found by:** A model tester, from the limit of [partly_cut_balancer_stays](partly_cut_balancer_stays.md).
- **How it showed:** Two balancers of three were cut off from one backend and from their peers. Both stayed in ECMP, and 21 of 100 connections hung. With one cut off, none did.
- **Cause:** A balancer that had lost over half of the gates left for one better peer. With any fewer lost, even a third, half of the fleet had to do better.
- **Fix:** [A third of the fleet](../one-withdrawal-rule.md) is always enough to leave the phones to. A first fix, which asked for up to half, still left two of three in for one gate in eight.
- **Cost:** Fewer than half of the balancers may have to carry everything.
- **A second fix:** Three of four still stayed for one gate in eight, even in an idle fleet. Each balancer now says whether it has room, which is while it gets under 20,000 packets a second. One that has lost a gate leaves to any number of better peers with room, if the whole fleet's packets would fill half of that room at most. It returns within 2 s once one of them has none, so a later flood finds the fleet whole. At first it waited until none had room, which an idle standby would have prevented.
  One core carries that many even if each needs a lookup, so no capacity has to be known.
- **Measured:** The simulation's partitions now demand that of every balancer which can hear of one whole peer. None of 300 fails, but none does without this fix either, so only the tests below show it.
- **What is left:** In a busier fleet over two thirds of the balancers still stay for a small share of the gates, and those gates' phones on them wait. Leaving would stake all phones on a capacity that no node knows.
  A balancer also stays if no node can tell it of a better one. It gets the same packets as in a run in which those gates have crashed and all balancers must stay, however long it waits.
- **Test:** `tests/finds/withdrawal/test_cut_majority_stays.py`, whose busy case is marked, `Withdrawal.MostBalancers*` and `Withdrawal.InAQuietFleet...`.
