# A balancer that wakes places a SYN and its repeat on two backends

- **Found by:** A model tester, in seeds 61017 and 61021 of `services_check.py`, with starved balancers added.
- **How it showed:** Under `--balance connections`, each of three balancers was paused for 1.3 s in turn. Of 7,700 scripted phones, 58 to 78 got two answers, nearly at once. Behind a NAT, with a round trip of 0.8 s, 10 of 240 phones broke in one run of two.
- **Cause:** By the packets at the gates and the code, XDP forwards a SYN and its repeat, but their bounces wait for the threads. `decide_syn` follows the last copy only for a SYN that comes from a router. So each bounce goes on by its own round, and the two end at different gates once `invite_no_bounces` has stopped the passing on.
  A starved balancer did the same with offers, when its table changed between their bounces.
- **Test:** `tests/finds/placement/test_waking_balancer_places_both_copies.py`.
- **Narrowed:** A packet thread that has stood still for 0.75 s drops the bounced SYNs that waited meanwhile (`PauseWatch`), so those clients try again. Six pauses then drew no second answer among 13,700 SYNs, in two runs. Without it they drew 189.
- **Status:** Open for starved balancers, and still marked. With ten labs on four cores the test failed 2 runs of 4, with 1 and 65 second answers. We have not traced those.
- **Not built:** Dropping each bounce that is not from the SYN's last gate. XDP can decide a bounce and then pass it up to be decided again, which that rule would drop.
