# XDP sent the tunnel out of a public link

- **Found by:** A model tester, on 0.5.0.
- **How it showed:** No phone of 30 connected, and all read well.
- **Cause:** The device with the address was taken for a bond above the XDP device.
- **Fix:** XDP [follows the host's routes](../following-routes.md).
- **Test:** `tests/finds/paths/test_tunnel_leaves_by_public_link.py`.
