# A stranger's SYN passed for a probe

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** SYNs from the probe's own address and port had sound backends left out as `diverted`.
- **Cause:** The process's repeats of their SYN-ACKs were taken for answers to the probe.
- **Fix:** Only what the kernel sends counts, and only if it acknowledges the latest probe's number.
- **Test:** `tests/finds/health/test_fake_probe_fails_health.py`.
- **Cost:** None.
