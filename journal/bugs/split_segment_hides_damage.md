# A balancer gives damaged bytes a new checksum

- **Found by:** A model tester, on 0.6.0.
- **Promise:** C1, N1.
- **How it showed:** On a path that loses large packets, a phone sent `pay 1`, one bit flipped, and the server read `pay 0`.
- **Cause:** Before it split a segment, the balancer took a checksum that equalled the pseudo-header's sum for one that was left to a card. One true checksum in 65,536 does.
- **Fix:** Only a segment whose checksum is right is split. The kernel finishes a checksum before it hands a packet to the balancer's TUN device, so the exception was not needed there.
- **Test:** `tests/finds/tcp/test_split_segment_hides_damage.py`.
