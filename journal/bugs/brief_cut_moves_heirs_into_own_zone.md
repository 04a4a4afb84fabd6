# A brief cut moved a zone's heirs into that zone

- **Found by:** A model tester.
- **How it showed:** Three backends were cut off for 15 s, and died 10 s after the heal. None of their clients was reset.
- **Cause:** An heir that had not answered was avoided for five minutes, and its copy was revoked when it asked.
- **Fix:** A former heir that asks is no longer avoided, and keeps its copy until the gate has chosen again.
- **Cost:** None.
- **Test:** `tests/finds/resets/test_brief_cut_moves_heirs_into_own_zone.py`.
