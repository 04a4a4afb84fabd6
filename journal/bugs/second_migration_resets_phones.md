# A second migration resets a backend's phones

- **Found by:** A model tester, by following the manual back to the old balancer and then forward again.
- **Promise:** K8.
- **How it showed:** A backend was drained just before its gate was taken away, as step 3 of "Take a gate away" advises. The old balancer then gave it 20 phones. In the next migration its gate started 6 s before `hover backend add`, and reset all 20. Without that drain none failed.
- **Cause:** The manual leaves the backend in the set, still draining, and starts the gates before it adds the backends. The new gate finds the drain long overdue, and closes every socket on the service's addresses.
- **Fix:** The migration adds the backends, which calls their drains off, before any gate starts.
- **What that left:** The program does not enforce that order. A gate that starts under an overdue drain cannot tell the old balancer's connections from those that the drain is for.
- **Second fix:** The controllers can tell. When a gate that had emptied under a drain goes silent, they record that this drain has ended, and give no word for it until it is asked for again. A note in their memory would not have lasted the months between two migrations. It costs one version for each drained backend that reboots. A drain that never emptied its backend is still ended as asked, so the manual keeps its order.
- **Why the rest stays open:** A gate that starts under a drain which never emptied finds sockets that it has no record of. They look the same whether the old balancer brought them, or an earlier gate whose programs and folder were then lost. The deadline must close the second kind.
- **Test:** `tests/finds/operator/test_second_migration_resets_phones.py`. Its second test is marked.
