# A forced removal reset nobody while the heirs still heard the backend

- **Found by:** A model tester.
- **How it showed:** A backend was cut off from balancers and controllers, and removed by force. None of 20 clients was reset.
- **Cause:** Heirs asked a quorum only about a silent gate.
- **Fix:** A will says when nobody has polled its gate for 5 s. Heirs then ask about a removal, but never about a reboot, since they hear that boot.
- **Cost:** Each heir of such a gate asks a controller once in 4 s.
- **Test:** `tests/finds/resets/test_heirs_spare_unreachable_backend.py`.
