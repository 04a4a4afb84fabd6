# A host that was removed answers its own calls

- **Found by:** A model tester, with `services_check.py`, in [the fix for a host's own calls](../own-calls.md). In 0.6.0 all such calls stayed on the host.
- **How it showed:** A backend crashed, and was evicted or removed by force. After it had booted again, its own server answered every call that it made to the service.
  A plain `hover backend remove --wait` does the same, with no fault. A removed host's calls to a service that is later added at an address that it has are refused.
- **Cause:** Nobody polls a backend that has left, and `Member::tick` asks only while the gate has connections. So the gate keeps the set from its disk, in which it is a member, and `Tenancy` lists no far door.
- **Test:** `tests/finds/record/test_removed_host_keeps_its_own_calls.py`.
- **Status:** Open.
