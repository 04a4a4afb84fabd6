# A split from 0% hangs a routed container's calls

- **Found by:** A model tester. It was never released.
- **Promise:** C1.
- **How it showed:** 30 of 557 connected calls hung over five splits.
- **Cause:** Balancers follow a split before the host's doors cease to be far. So a call could go to the fleet and land on its own host, where its later segments [went round the gate](undrain_hangs_a_routed_containers_calls.md).
- **Fix:** A gate bounces the SYN of a call that it has itself sent to the fleet. Another backend takes it, or its repeat stays at home.
- **Test:** `tests/finds/own_calls/test_split_hangs_a_routed_containers_calls.py`.
