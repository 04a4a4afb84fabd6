# A restarted controller called a drain on an island a success

- **Found by:** A model tester, on 12e1dfc.
- **How it showed:** A backend and a balancer were cut off from all other nodes, and the controllers were then restarted. `hover backend drain` exited 0, and the backend took 15 of 60 new phones. Without the restart it exited 1.
- **Cause:** `NodeWatch::ready_without` counted only balancers that had greeted this process.
- **Fix:** Controllers tell each other which listed balancers any of them has ever heard, and keep that in their [recollection](../recollection.md). Such a balancer counts as behind until it speaks. Its twin is [remove_wait_passes_island](remove_wait_passes_island.md).
- **Options that lost:** Counting every listed balancer. One that is listed ahead of its installation then fails every drain and removal of a dead backend, though it can hold no set.
- **What that left:** It is forgotten if all controllers lose their disks, or are upgraded from 0.4.0, during the cut.
- **Second fix:** A controller that fills an empty store from a balancer or a backup counts every listed balancer as having run. Before that, the test's new case let the drained backend take 26 of 60 phones. A balancer that is not listed, and that no surviving disk knows of, cannot be known.
- **Test:** `tests/finds/drain/test_restart_forgets_island.py`.
