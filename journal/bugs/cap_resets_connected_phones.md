# A cap resets phones that have connected

- **Found by:** A model tester, on 0.6.0.
- **Promise:** B1 to B6, C1, N12.
- **How it showed:** 60 phones dialled three backends with caps of 10. All 60 connected, and 30 were reset.
- **Cause:** A gate answers a SYN that has nowhere else to go, even if its places are booked, since fakes may hold them. `turn_away` reset the ACK that then found no place.
- **Fix:** The ACK is dropped, as for a full queue, and the handshake finishes once there is room. See [still-connected](../still-connected.md).
- **Test:** `tests/finds/placement/test_cap_resets_connected_phones.py`.
- **Cost:** A surplus phone is connected but unanswered until a place is free, where it used to dial again at once.
