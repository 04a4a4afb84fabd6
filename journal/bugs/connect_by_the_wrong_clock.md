# The command's connection timed out by the wrong clock

- **Found by:** A whole run of the tests, before release. The bug came with the fix for [hook_posts_after_undrain](hook_posts_after_undrain.md).
- **How it showed:** In two labs across machines, whose monotonic clocks are shifted, the operator's requests timed out at once unless the connection won a race. One lab never started, and one killed two leaders.
- **Cause:** The HTTP client connected by the earlier of its own deadline and the request's expiry. The first is on the monotonic clock and the second on the boot clock, and both have the type `Instant`.
- **Wrong guesses:** That the controllers' new rule about their clocks held the change back, and that a guard was waiting for gates. `hover status` and a dry run from outside the shifted namespace both worked, which ruled out the controllers.
- **Fix:** It compares the times that are left. That costs nothing.
- **Test:** `test_a_flood_reaches_a_balancer_on_its_own_machine_and_one_that_shares` in `tests/system/test_lab_commands.py`. Without the fix it failed 2 runs of 7, and the others took two to three times as long.
- **Status:** Fixed. The two clocks still share one type.
