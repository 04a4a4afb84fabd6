# Frames with a priority tag went through the gate's process

- **Found by:** A model tester, on 0.5.0.
- **How it showed:** All 20 connections hung while it was down.
- **Cause:** The filter left every tagged frame alone.
- **Fix:** VLAN 0 counts as no tag.
- **Test:** `tests/finds/host/test_priority_tags_need_the_process.py`.
