# Gates failed on unusual hosts

- **Found by:** A model, from other balancers' bug reports.
- **How it showed:** A gate did not start while its port for metrics was taken, or on Linux 6.8. In a time namespace no client connected. With a large routing table it took most of a core.
- **Cause:** Each was its own. The metrics server was part of the start. The kernel was judged by its name. The process read its namespace's clock, and the programs the host's. Each notice of a route had all routes listed.
- **Status:** Fixed. The port is tried again each second, the kernel's own types are asked, the namespace's offsets are subtracted, and routes are listed only at the start. No 6.8 kernel was at hand, so the test asks for the missing function by a false name.
- **Test:** `tests/finds/host/test_unusual_hosts.py`.
