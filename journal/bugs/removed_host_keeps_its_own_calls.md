# A host that was removed answered its own calls

- **Found by:** A model tester, with `services_check.py`, in [the fix for a host's own calls](../own-calls.md). In 0.6.0 all such calls stayed on the host.
- **How it showed:** A backend crashed, and was evicted or removed by force. After it had booted again, its own server answered every call that it made to the service.
  A plain `hover backend remove --wait` did the same, with no fault. A removed host's calls to a service that was later added at an address that it has were refused.
- **Cause:** Nobody polls a backend that has left, and `Member::tick` asked only while the gate had connections. So the gate kept the set from its disk, in which it is a member.
- **Fix:** Each controller polls a gate once more as it leaves. A gate that nobody has polled for 5 s asks one controller for a newer set, and again every 5 s.
- **Test:** `tests/finds/own_calls/test_removed_host_keeps_its_own_calls.py`.
- **Cost:** One datagram in 5 s from each such gate. For the first 5 s after such a boot, the calls still stay on the host.
