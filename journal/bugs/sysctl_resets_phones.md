# A sysctl that changed in mid-handshake reset phones

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** Turning off `tcp_timestamps`, `tcp_window_scaling` or `tcp_syncookies` reset 20 of 20 phones whose last ACK was on its way.
- **Cause:** The kernel makes no socket from a cookie with an option that is off, so the gate or the listener reset the phone.
- **Fix:** The gate reads those settings as it opens, and splices if one forbids the cookie. It rescales the windows if the kernel declines scaling. See [who-makes-the-socket.md](../who-makes-the-socket.md). Two tests that expected the reset now expect the phone to be served.
- **Test:** `tests/finds/tcp/test_sysctl_resets_phones.py`.
- **Cost:** Such a connection lacks the option on the server's side. A phone that insists on timestamps once they are agreed would ignore the server.
