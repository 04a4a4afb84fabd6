# Shrinking to one controller loses a change

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** The two leavers acknowledged a change and were paused. The one that stayed went on alone after 6.6 s, and the change was gone.
- **Cause:** One failed question counted as a lost disk.
- **Fix:** It asks until they hand over their copies, and says why it waits. `--bootstrap` gives them up. A charter now names the whole list and the leavers, so neither a cluster of two nor a restart before the origin makes it forget them.
- **Test:** `tests/finds/store/test_shrinking_loses_acknowledged_changes.py`, which now lets a refusal pass, and `tests/system/test_control_shrinking.py`.
- **Cost:** A controller whose leavers are gone needs one start with `--bootstrap`.
