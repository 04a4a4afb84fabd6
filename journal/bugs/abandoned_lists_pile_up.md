# Answers that nobody awaits pile up

- **Found by:** A model, while it traced why the test of [long lists](long_lists_hold_up_changes.md) failed on overloaded cores.
- **How it showed:** Readers got 503 after 30 s. Their lists were written all the same, so those that asked again waited behind them. Once a controller is 30 s behind, its queue only grows, and no read token gets an answer. One pause is enough to begin that.
- **Cause:** A reader's place is freed when the server gives up on its request, but the work stayed in the queue.
- **Fix:** An answer whose time has run out is not written. The queue then holds no more than the places allow.
- **Test:** `tests/finds/channel/test_abandoned_lists_pile_up.py`.
