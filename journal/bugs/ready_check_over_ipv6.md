# A ready server failed its check over IPv6

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** nginx answered `--ready-check http://[::1]:8080/ready` with 400.
- **Cause:** The client sent `Host: ::1:8080`.
- **Fix:** An IPv6 address goes in brackets, there and in error messages.
- **Test:** `tests/finds/health/test_ready_check_over_ipv6.py`.
- **Cost:** None.
