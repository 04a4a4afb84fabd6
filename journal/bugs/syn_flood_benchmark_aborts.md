# The SYN flood benchmark stopped at its own check

- **Found by:** A model tester, on 0.5.0. No test ran the benchmarks.
- **How it showed:** `hover-lab bench --only xdp` ended with "got XDP action 2", every time.
- **Cause:** There were two. The check was wrong: XDP leaves a SYN whose 5-tuple looks claimed to the process, by design. Behind that, the product took a new SYN for a recent one if they shared a cell and a tag of 12 bits, and offered it to that one's gate.
  The gate would bounce it, but if it was silent the SYN was dropped.
- **Fix:** The check allows a SYN to be passed up only if it matches the filter, and only 2,000 a second. The tag has 32 bits, and a cell's age no longer wraps every 16 s.
- **Test:** `tests/system/test_benchmarks.py`.
- **Cost:** 4 MB for each balancer.
