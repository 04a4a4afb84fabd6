# A loss that all balancers shared moved them in and out of ECMP

- **Found by:** A model tester, before 0.6.0.
- **How it showed:** Four balancers each lost 35% of the gates' answers, and one of them ran 0.5.0. ECMP changed ten times in 15 s, and once held a single balancer. In the unit rig, with no 0.5.0, balancers left at 60% loss.
- **Cause:** 0.5.0 counts no missed polls, and its word that it is sound passed for no loss. Also, noise around one half passed for "delivers most where the other does not".
- **Fix:** Losses say whether their figure is sampled. A peer with no such figure is taken to lose as much, and a sampled figure does not decide who delivers most. The same fleet then kept all four.
- **Test:** `Fitness.APeerThatMeasuresNoLossIsNoBetterThanALossyBalancer` and `Withdrawal.NobodyLeavesForALossThatAllShare`.
- **Cost:** A lossy balancer does not leave for peers of 0.5.0 until it has lost gates.
