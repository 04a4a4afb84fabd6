# A patient server's phones were reset at their first timeouts

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** On Linux 6.12, with `TCP_USER_TIMEOUT` of an hour or `tcp_retries2=30`, a loss of 4 s reset 5 of 5 stamped phones.
- **Cause:** A stamped socket was marked by a clock in microseconds, on which that kernel compares its patience in 32 bits.
- **Fix:** The mark is now in the offset of an ordinary clock. See [stamps-that-heal.md](../stamps-that-heal.md). `make kernels` runs `GateKernel.APatientServersSocketOutlivesItsTimeouts`. With six emulated cores and a quiet machine the whole test passes on 6.12 too, though that was seen only while its sockets were spliced.
- **Sockets from 0.4.0:** They keep their clock, and after an upgrade 5 of 5 were still reset. Nothing but `TCP_REPAIR` can change a clock. So on a kernel before 7.3 the gate visits its sockets about once a second while any such is left, and gives one that would wait longer a `TCP_USER_TIMEOUT` of 35.8 minutes (`src/daemon/gate/patience.hpp`). With that, 5 of 5 lived on 6.12.
- **Test:** `tests/finds/tcp/test_long_user_timeout.py`.
- **Cost:** Such a socket gives up after 35.8 minutes, and one that was patient by `tcp_retries2` now goes by that time for keepalives too. The kernel's round-trip samples from echoes are in milliseconds again.
