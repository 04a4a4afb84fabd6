# `remove --wait` succeeded while an island took phones

- **Found by:** A model, by reading, as the twin of [restart_forgets_island](restart_forgets_island.md).
- **How it showed:** A backend and a balancer were cut off from all other nodes. `remove --wait` exited 0 once the backend had left the list, by force or by its silence.
- **Cause:** `--wait` skipped the check of `balancers_behind`, since a gate that is seen empty has confirmed the drain. One that is given up has not.
- **Fix:** After the wait, the command strikes the gates that it saw confirm and the balancers that have caught up, and checks the rest.
- **Cost:** It can exit 1 needlessly, if a gate confirms late and leaves between two looks while a balancer is down. Running it again succeeds.
- **Test:** `tests/finds/cli/test_remove_wait_passes_island.py`.
