# A merge that is refused drops acknowledged adds

- **Found by:** A model tester, on e2170fb.
- **Promise:** B11, K2.
- **How it showed:** After a new founding two backends of weight 1 were added, and a backup with 60 of weight 1,000 was restored. It exited 0, and the two were gone. With weights of 100 they were kept.
- **Cause:** `Batch::restore` (`src/control/batch.cpp`) ignores the rulings on the changes that it makes again. All kept members are one `add`, which `check_weights` refuses whole.
- **Fix:** The [merge](../merging-histories.md) is no longer a list of requests, so no guard can refuse it. At first only `hover restore` was refused, which did nothing for a balancer's set.
- **Cost:** The light backends may get less than their share, and `add`, `weight` and `apply` are refused until the weights fit.
- **Test:** `tests/finds/store/test_refused_merge_is_silent.py`.
