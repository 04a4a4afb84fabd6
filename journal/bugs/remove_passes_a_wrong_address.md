# `remove --wait` passes a mistyped address

- **Found by:** A model tester, on 7e18cb0.
- **Promise:** D7, A3.
- **How it showed:** For an address that had never been in the set it exited 0, with "Already so" and "Connections left: 0". That is deploy.md's sign to take the real host's gate away. `drain` of the same address is refused.
- **Cause:** `Edit::edit` (`src/control/roster.cpp`) lets `remove` pass for any address, so that it can be repeated.
- **Fix:** Removing an address that the set has never held gets 404. Removing a former backend again still succeeds.
- **Test:** `tests/finds/cli/test_remove_passes_a_wrong_address.py`.
- **Cost:** A repeat fails once the backend's id has gone to another address.
