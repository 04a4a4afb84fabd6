# A dropped port stayed its service's for good

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** `service add` refused a port that another service at that address had dropped, even by force.
- **Cause:** A dropped port stays listed so that its connections are carried, and was forgotten only when 16 were.
- **Fix:** A forced `service add` or `apply` makes the other service forget it. The refusal says so.
- **Test:** `tests/finds/own_calls/test_dropped_port_is_never_freed.py`.
