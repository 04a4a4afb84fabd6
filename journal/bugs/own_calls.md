# A container's calls break when its host gets a service's address

- **Found by:** The author of the fix for [a host's own calls](../own-calls.md), in a test of it.
- **How it showed:** A container behind a bridge cannot call another pool's service at an address that its host has, and its open calls are reset when the host gets that address.
- **Cause and options:** See [what is left](../own-calls.md#what-is-left).
- **Test:** The marked case of `tests/finds/gate/test_own_calls.py`.
- **Status:** Open.
