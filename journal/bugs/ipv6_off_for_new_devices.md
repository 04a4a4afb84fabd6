# `hover0` was made without IPv6

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** With `net.ipv6.conf.default.disable_ipv6=1` the gate ended with "Permission denied", or never mended a deleted `hover0`.
- **Cause:** It left that setting of its own device to the host's default.
- **Fix:** It turns IPv6 on for `hover0`.
- **Test:** `tests/finds/host/test_ipv6_off_for_new_devices.py`.
- **Cost:** None.
