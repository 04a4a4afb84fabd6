# A crashed backend's packets followed an old entry

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** 30 of 30 went to the port's previous backend, with stamps and without.
- **Cause:** An entry held no ACK number, and outranked a silent gate's stamp. The control thread had its own copy of that rule.
- **Fix:** Entries hold both numbers, and one function ranks the evidence. See [Ranking evidence](../ranking-evidence.md).
- **Test:** `tests/finds/lookups/test_stale_entry_strays.py`.
- **Cost:** The tracking table is a third larger, and a RST with no ACK takes a lookup.
