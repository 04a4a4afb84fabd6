# A redirect to another local port passed for healthy

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** With a sidecar's REDIRECT rule, the backend kept its share, and those phones were never served.
- **Cause:** The probe took any answer from this host for the server's.
- **Fix:** The gate reads the port of the half-open socket that answered. Another than the service's means `diverted`.
- **Test:** `tests/finds/health/test_local_redirect_passes_health.py`.
- **Cost:** A host that answers every SYN with a cookie (`tcp_syncookies=2`) has no such socket, and is not found out.
