# The scale benchmark's puppets spoke only format 1

- **Found by:** The test suite, before 0.6.0.
- **How it showed:** `bench-scale` gave up waiting for every balancer to be sent the change.
- **Cause:** A new fleet's controller pushes copies of format 2, which the puppets ignored. They also gave real balancers and gates a set of format 1, so those were measured in a format that no new fleet has.
- **Fix:** The puppets sign, serve and take copies of format 2.
- **Test:** `test_bench_scale_gets_right_answers` in `tests/system/test_benchmarks.py`.
- **Cost:** None.
