# A host's calls to its own server pass for phones'

- **Found by:** A model tester, in the first form of [the fix for a host's own calls](../own-calls.md). 0.6.0 did not have it.
- **Promise:** C1.
- **How it showed:** At a shared address, such a call was reset at a drain's deadline, hung if the listener answered with a SYN cookie, and could be reset by a forged packet from another host.
- **Cause:** It now came from the host's own address. The census knew such calls only by a service's address, and the filter took a call with no socket at its far end for one to another backend.
- **Fix:** The census leaves out every address of the host's. A call that begins on the host has its socket marked. A reply is taken from outside only if the far end is not on the host.
- **Test:** `tests/finds/own_calls/test_calls_to_own_server_pass_for_phones.py`.
