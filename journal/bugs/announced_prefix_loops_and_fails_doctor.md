# The manual's prefix made a routing loop

- **Found by:** A model tester.
- **How it showed:** With one /24 announced, as the manual advised, 20 SYNs to an unused address crossed the balancer's link 2,540 times. `doctor` also reported a false fault.
- **Cause:** A balancer's host has routes only for services' addresses, so it sent the rest of the prefix back by its default route.
- **Fix:** The manual adds a blackhole route for the prefix, and `doctor` fails without one. The false fault is [a bug of its own](doctor_misjudges_announcements.md).
- **Not chosen:** The balancer cannot add the route, since only BIRD knows the prefix. A kernel protocol in `packaging/bird.conf` would clash with one that an operator's file has already.
- **Test:** `tests/finds/cli/test_announced_prefix_loops_and_fails_doctor.py`. It now takes the manual's step, and checks that `doctor` asks for it.
