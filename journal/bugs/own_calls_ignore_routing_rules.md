# A host's own calls ignore its routing rules

- **Found by:** A model tester, in [the fix for a host's own calls](../own-calls.md). 0.6.0 reset such calls.
- **Promise:** C1, N27.
- **How it showed:** A host had its default routes in table 100, which a rule named. Ten of ten open calls hung once it got the service's address, although it served its own phones.
- **Cause:** `route_own_call` asks with `BPF_FIB_LOOKUP_DIRECT`, to get past the local table, and so sees only the main one. By reading, calls leave by the wrong link where a rule overrides the main table.
- **Test:** `tests/finds/own_calls/test_own_calls_ignore_routing_rules.py`.
- **Fix:** It asks by the host's rules, with [the mark that passes the local table](../own-calls.md#containers). Linux 6.9 cannot ask with a mark, so there only the main table counts.
