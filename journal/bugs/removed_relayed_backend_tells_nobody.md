# A forced removal reset nobody if the backend's replies were relayed

- **Found by:** A model tester.
- **How it showed:** None of 20 clients was reset.
- **Cause:** Balancers relay only for members, so the gate's resets were lost. It then struck those connections from its will.
- **Fix:** A gate that has left the set while it relays stops writing to its heirs. They take it for dead, and ask a quorum.
- **Cost:** None.
- **Test:** `tests/finds/resets/test_removed_relayed_backend_tells_nobody.py`.
