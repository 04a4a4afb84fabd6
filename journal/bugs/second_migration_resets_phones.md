# A second migration resets a backend's phones

- **Found by:** A model tester, by following the manual back to the old balancer and then forward again.
- **Promise:** K8.
- **How it showed:** A backend was drained just before its gate was taken away, as step 3 of "Take a gate away" advises. The old balancer then gave it 20 phones. In the next migration its gate started 6 s before `hover backend add`, and reset all 20. Without that drain none failed.
- **Cause:** The manual leaves the backend in the set, still draining, and starts the gates before it adds the backends. The new gate finds the drain long overdue, and closes every socket on the service's addresses.
- **Fix:** The migration adds the backends, which calls their drains off, before any gate starts.
- **What that left:** The program does not enforce that order. A gate that starts under an overdue drain cannot tell the old balancer's connections from those that the drain is for.
- **Second fix:** The controllers can tell. When a gate that had emptied under a drain goes silent, they record that this drain has ended, and give no word for it until it is asked for again. A note in their memory would not have lasted the months between two migrations. It costs one version for each drained backend that reboots.
- **Third fix:** A drain that never emptied was still carried out. Its sockets look the same whether the old balancer brought them, or an earlier gate whose programs were all lost. We had held that the deadline must close the second kind, but a late drain is the lesser harm. So a gate that finds no programs on its host is a *newcomer*, until its host has been empty, it has been active, or it is given another drain. A newcomer seeks no word, and its drain shows as held. Repeating the command starts a new drain.
- **Rejected:** Going by the gate's folder, which outlasts the gate and says the same in both cases. Going by the sockets' age, which the kernel does not keep.
- **Test:** `tests/finds/paths/test_second_migration_resets_phones.py`.
- **Cost:** If every filter of a stopped gate is removed during a drain, that drain must be asked for again. With controllers of 0.6.0, that takes another deadline or an `undrain`.
