# Phones that had just connected were not reset after a reboot

- **Found by:** A model tester, on 0.4.0. The guarantees had admitted it, and it failed the record check in most runs.
- **How it showed:** Phones without timestamps that connected in the last second before a crash, and then moved to another balancer, were never reset. So it went with stamped ones that sent only bare keepalives, or spoke after stamps were turned off.
- **Cause:** A gate rewrote its whole file of hashes at most once a second, and every 51 s with 100,000 connections. The only other evidence was the stamp, while stamps were on, and the entry of the balancer that got the packet.
- **Fix:** In three parts.
  - A gate adds each new hash to the end of the file as soon as it wakes, which every poll makes it do. The format is the same.
  - A lookup that ends with no evidence asks the other balancers for a tracking entry that fits both numbers. That also covers a lost folder, a power cut and a phone that sleeps for over an hour.
  - Such a lookup heeds a stamp even while stamps are off.
- **What failed:** A cookie needs no memory, but cannot be recognised once bytes have moved both numbers: with 256 bytes each way, one stranger in 256 would pass.
- **What is left:** A phone is not told if its hash never reached the disk, its packet has no stamp, and no running balancer tracks it.
- **Cost:** A small write for each batch of new connections. Up to 2,000 questions a second to peers, and none in a flood. Earlier releases drop the question.
- **Test:** `tests/finds/resets/test_new_phones_not_reset_after_reboot.py`, `Records.*` and `GateClaims.*`.
