# A balancer with many threads cannot start within its unit's open files

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** Under systemd's default soft limit of 1,024 files, `--threads 48` ended with "Too many open files". 32 threads started, and the option takes up to 256. The limit was set by `prlimit`, and not by systemd itself.
- **Cause:** Each thread opens about 25 sockets. The unit sets no `LimitNOFILE`, and the balancer does not raise its own limit.
- **Fix:** The unit allows 16,384, at no cost.
- **Test:** `tests/finds/host/test_many_threads_exceed_the_units_files.py`.
- **Status:** Fixed.
