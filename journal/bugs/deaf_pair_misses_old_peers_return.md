# Two deaf balancers stay in service when a sound one of 0.4.0 returns

- **Found by:** A model tester, on 2e1dfd9, by reading [the fix for an old peer](deaf_pair_ignores_old_peer.md).
- **How it showed:** Two balancers were upgraded, and the third, of 0.4.0, was stopped. UDP 6081 was blocked on the two, and the third started again. All three stayed in ECMP, and 24 of 60 connections without stamps hung. With the third upgraded, all were answered.
- **Cause:** `may_serve_unheard` follows the last greeting that was heard, and a balancer that stops says that it is not ready. 0.4.0 greets only the control port, so nothing tells the deaf ones of its return.
- **Fix:** None. Counting a stopped peer as help would empty ECMP for as long as it is down, and so hang the stamped connections too. Open the port, or stop the blocked balancers.
- **Retired:** From 0.6.0 on, programs of 0.3.0 and 0.4.0 cannot run in the fleet, so this cannot happen. Its test was `tests/finds/balancer/test_deaf_pair_misses_old_peers_return.py` at 63c55b6.
