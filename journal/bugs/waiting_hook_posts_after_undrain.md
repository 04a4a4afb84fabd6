# A drain hook whose call was waiting was posted after an undrain

- **Found by:** A model tester, trying [an earlier fix](hook_posts_after_undrain.md).
- **How it showed:** The handler's queue was full as a drain began. `undrain` succeeded, the gate's SYN was repeated, and it posted the drain.
- **Cause:** Nothing was checked between the connect and the write, and the gate confirmed the undrain meanwhile.
- **Fix:** The hook checks the drain again once it has connected. It learns of a change before the gate confirms it.
- **Test:** `tests/finds/drain/test_waiting_hook_posts_after_undrain.py`.
