# A container's call hangs if its host redirects it to a proxy

- **Found by:** A model tester, in the first form of [the fix for containers' calls](../own-calls.md#containers). It was never released.
- **Promise:** C1, C10.
- **How it showed:** A host's firewall redirected its containers' calls to a local proxy. Calls to another pool's port hung.
- **Cause:** The gate marks such a call before the firewall changes its address, and the mark barred all of the host's addresses.
- **Fix:** A rule for each address on the uplinks and the containers' devices delivers marked packets again.
- **Test:** `tests/finds/own_calls/test_redirected_container_call_hangs.py`.
