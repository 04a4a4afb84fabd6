# XDP returned the tunnel to a client on its subnet

- **Found by:** A model tester, on 0.5.0.
- **How it showed:** No call of 20 connected.
- **Cause:** Each frame's sender was taken for a router.
- **Fix:** XDP [follows the host's routes](../following-routes.md).
- **Test:** `tests/finds/host/test_neighbour_gets_its_frames_back.py`.
