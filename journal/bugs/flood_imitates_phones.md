# A flood that imitates phones delays their greeting

- **Found by:** A model tester, as what remains of [flood_leaves_phones_unaccepted](flood_leaves_phones_unaccepted.md).
- **How it showed:** Phones whose last ACK was lost among 4,000 copies of a real SYN were not greeted in 36 s.
- **Cause:** All that the gate has of such a phone is its SYN. It may repeat about 1,200 SYN-ACKs in that time, and no order reaches every phone among 4,000 that look alike.
- **Fix:** SYNs are [told apart by their source too](../who-is-asked-again.md): crowded addresses wait, and networks that have finished handshakes go first. A larger budget was [tried and undone](../one-entry-one-handshake.md#repeats).
- **Test:** `tests/finds/handshake/test_flood_imitates_phones.py`.
- **What is left:** [flood_imitates_addresses](flood_imitates_addresses.md), which is open.
