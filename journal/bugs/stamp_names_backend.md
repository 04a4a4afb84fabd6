# A SYN-ACK's timestamp told backends apart

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** Five of its bits sorted 85 phones by backend.
- **Cause:** They came from the boot, unmasked.
- **Fix:** They come from a hash of the boot and the flow. For 35 minutes after an upgrade, an unstamped socket's clock starts from the later of the two forms, or its phone would refuse it.
- **Test:** `tests/finds/floods/test_stamp_names_backend.py`.
