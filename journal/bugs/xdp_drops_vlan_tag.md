# XDP answered a tagged VLAN without the tag

- **Found by:** A model tester, on 0.5.0.
- **How it showed:** No phone of 10 connected.
- **Cause:** The card strips the tag before XDP sees the frame.
- **Fix:** XDP [follows the host's routes](../following-routes.md).
- **Test:** `tests/finds/host/test_xdp_drops_vlan_tag.py`.
