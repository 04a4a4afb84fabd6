# The drain hook posted after an `undrain`

- **Found by:** A model tester.
- **How it showed:** The server's handler failed at first, and the gate was then cut off. About 5 s after `undrain` had returned, the server was told to send its clients away.
- **Cause:** The hook went by the last word that the gate had ever had, however old.
- **Fix:** Each try needs a word that has not lapsed, and does not connect after it has. The gate keeps its word fresh until the server has agreed.
- **Test:** `tests/finds/drain/test_hook_posts_after_undrain.py`.
