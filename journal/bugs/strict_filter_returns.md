# A strict reverse-path filter that returns hangs a backend's connections

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** A backend's own `rp_filter=1` was applied again under a running gate, as `sysctl --system` does. All 20 IPv4 connections hung. The gate logged the fault and did not mend it.
- **Cause:** Only `Wiring`'s constructor calls `loosen_reverse_path_filters`.
- **What helps:** Restarting the gate, and setting `rp_filter=2` in the host's own files.
- **Test:** `tests/finds/gate/test_strict_filter_returns.py`.
- **Status:** Open.
