# A small flood left connected phones unaccepted

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** 38 of 40 whose last ACK was lost were not greeted in 36 s.
- **Cause:** As in [greeting_never_comes](greeting_never_comes.md). Once repeats waited their turn, a phone waited for every fake that came after it: about 145 s here.
- **Fix:** Overdue repeats are kept by their SYN's options, and every other turn goes to the rarest. Options with 500 overdue are a flood's, and leave the others the last 20 repeats and 200 notices a second. The budget is unchanged.
  A flood that [imitates the phones](flood_imitates_phones.md) still delays them.
- **What went wrong on the way:** Turns alone helped only once the flood was over, since its first repeats spent the budget as it came.
- **Test:** `tests/finds/handshake/test_flood_leaves_phones_unaccepted.py`.
- **Cost:** Behind a flood with its own options and another with many, a phone waits up to twice as long as it did.
