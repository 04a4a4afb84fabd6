# A connection that ends in its gate's upgrade passes for a moved one

- **Found by:** A model tester, with `mixed_check.py --upgrade-from` on seed 20102.
- **Promise:** C4, C5 and N15.
- **How it showed:** Two phones spoke for 33 s after their backend's reboot, and were not reset. Each had a 5-tuple whose earlier connection, on another backend, had ended while that backend's gate was being upgraded.
- **Cause:** A gate [answers lookups while its programs load](../dense-gates.md), and lists each socket that it looks at as living. Until then the filters are 0.5.0's, which keep no such list, so nothing struck off a socket that ended.
  For five minutes the gate then took it for one that was being moved, and answered `unsure` for its 5-tuple, which also holds back other gates' resets.
- **Test:** `tests/finds/upgrade/test_upgrade_hides_ends.py`. Before the fix, 8 of its 60 phones were not reset.
- **Fix:** The gate hears [TCP's own word](../moved-sockets.md#tcps-own-word) on closings before it answers anything.
- **Status:** Fixed.
