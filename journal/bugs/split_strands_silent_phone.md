# A split strands a phone whose last ACK was lost

- **Found by:** A model tester, on 0.6.0.
- **Promise:** C1, N27.
- **How it showed:** 12 of 12 phones got no answer when they spoke 350 s after a split.
- **Cause:** As in [address_leaves_under_open_connections](address_leaves_under_open_connections.md).
- **Fix:** The same.
- **Test:** `tests/finds/handshake/test_split_strands_silent_phone.py`.
