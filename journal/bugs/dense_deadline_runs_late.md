# A deadline on a dense backend runs late

- **Found by:** The measurements of [dense gates](../dense-gates.md).
- **How it showed:** Two million connections took 24 s to close, not 4. With 1% of a core for 10,000 connections, 8,880 were open 6 s after the deadline.
- **Cause:** Each close costs about 38 µs, mostly in the kernel.
- **Tried:** `experiments/dense-look-ahead.patch` took a fifth off the main thread's work, and the last close came at 17.1 s, against 16.9 s.
- **Rejected:** Starting early by the count. It would reset clients before the deadline that they were promised, which is the worse harm.
- **Test:** `tests/finds/drain/test_dense_deadline_runs_late.py`.
- **Status:** Open. A [spread](../../docs/draining.md#spread-a-drain) avoids it.
