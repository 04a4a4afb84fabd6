# A table that changed size forgot the move before that

- **Found by:** A model tester, on 0.6.1 before its release.
- **How it showed:** Two drains in a small pool and a rehash broke 28 of 240 slow phones behind a NAT.
- **Cause:** A move is marked by its slot, and the marks were read only by the slots of the new size.
- **Fix:** They are also read by those of each former size.
- **Test:** `tests/finds/placement/test_resized_table_forgets_a_move.py`.
- **Cost:** A few more offers for 8 s.
