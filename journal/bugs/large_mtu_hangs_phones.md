# An MTU that no host can carry hangs new phones

- **Found by:** A model tester, on 7e18cb0.
- **Promise:** P9, C1, H4, A14.
- **How it showed:** `hover settings --mtu 9000` was taken, unforced, on a network of 1,500. The first new phone connected and hung at its first large message, while status showed no unhealthy backend. Older connections went on. With 1,400 all were answered.
- **Cause:** `Gate::follow_standing` (`src/gate/gate.cpp`) takes the setting as it is, so the SYN-ACK invites segments that do not fit the tunnel. No running node compares it with its own device.
- **Fix:** A gate goes by the lesser of the setting and the MTU of the devices that take the balancers' packets.
- **Test:** `tests/finds/paths/test_large_mtu_hangs_phones.py`.
- **Cost:** The difference is not reported. A balancer or a path that is narrower than the backend is not seen.
