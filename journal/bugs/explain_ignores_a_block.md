# `explain` said that every balancer forwards a blocked client

- **Found by:** A model tester.
- **How it showed:** The client got no answer, and `explain` named the backend that its packets would go to.
- **Cause:** Blocks are applied before the decision that `explain` shows.
- **Fix:** The answer begins with any block that holds the address.
- **Test:** `tests/finds/cli/test_explain_ignores_a_block.py`.
