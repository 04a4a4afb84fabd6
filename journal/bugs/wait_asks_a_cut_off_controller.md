# `--wait` believes the one controller that is cut off

- **Found by:** A model tester, on 7e18cb0.
- **Promise:** P2, D7, A11.
- **How it showed:** The first controller was cut off from the backends, but not from its peers. `undrain --wait` failed with "its gate does not answer" while phones were served there, and `drain --wait` of an empty backend failed after 60 s. So deploy.md's loop stops at its first host. With the last controller cut off, the wait returned.
- **Cause:** `ApiClient` keeps to the first controller that gives a current set, and `src/cli/backend_wait.cpp` takes that one's view of the gates for the fleet's.
- **Fix:** While a backend that it waits for reads as silent, `--wait` takes the controllers in turn.
- **Test:** `tests/finds/cli/test_wait_asks_a_cut_off_controller.py`.
- **Cost:** None.
