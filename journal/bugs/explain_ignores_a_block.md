# `explain` ignores a block

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** Every balancer dropped a blocked client's packets, while `hover explain` said that each sends them to its backend.
- **Cause,** by reading: The explanation does not consult the blocks.
- **Test:** `tests/finds/operator/test_explain_ignores_a_block.py`.
- **Status:** Open. No fix has been tried.
