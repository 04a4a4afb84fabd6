# An old set closes a service whose removal was called off

- **Found by:** A model tester, by reading and then on the real programs.
- **Promise:** C1.
- **How it showed:** A service was removed by force while one of its gates was down. That backend and one balancer were cut off from the rest, and the removal was called off. Five seconds later the gate started, took the balancer's set, and reset 8 of 8 phones.
- **Cause:** The signed stage `closing` was taken for a quorum's word. It is one, but it need not be fresh.
- **Fix:** A gate that has such connections asks for a [fresh word](../fresh-word.md), as for a drain. Its question names a hash of the addresses and ports of all closing services, so one word serves for any number of them.
- **Options that lost:** Naming the set's version would starve the gate in a fleet that changes 20 times a second. Closing only while a controller polls the gate would trust a controller that has no quorum.
- **Cost:** The resets begin one read of the store later. A gate that gets no word in the 60 s of `closing` resets nothing.
- **Test:** `tests/finds/changes/test_old_set_closes_a_service.py`, and `ServicesWord` for the controllers' part.
