# A dead backend brought a faulty balancer back

- **Found by:** A model tester, before 0.6.0.
- **How it showed:** A balancer with a shut data port had left ECMP. It returned 1.9 s after one backend of four was killed, and stayed.
- **Cause:** A peer had to lose under half of what the fault stands for, and the backend that both had lost counted against the peer alone.
- **Fix:** Against a fault, only gates that the peer alone has lost count. Against missed polls all still do, since crashing gates cause those.
- **Test:** `Withdrawal.AFaultyBalancerStaysOutWhileGatesAreDownForAll`.
