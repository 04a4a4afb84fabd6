# A hook that was waiting to connect posts after an undrain

- **Found by:** A model tester.
- **Promise:** N9.
- **How it showed:** The accept queue of a server's drain handler was full when a drain began. `undrain` succeeded, and the handler caught up. The gate then finished its call and posted the drain, so the server would have sent its clients away.
- **Cause:** `DrainHook::post` is bounded only by the quorum's word, which lasts 3 s. The gate confirms the undrain without ending a call that is under way, so the controller does not wait for the word to lapse.
- **Test:** `tests/finds/resets/test_waiting_hook_posts_after_undrain.py`.
- **Status:** Open. No fix has been tried.
