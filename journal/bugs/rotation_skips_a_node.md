# A rotation's next step does not check the last

- **Found by:** Reading, in 0.6.0.
- **How it showed:** One gate missed `hover keys add`. `hover keys use` succeeded, and that gate was silent once the others had reloaded.
- **Cause:** The commands only edit files, perhaps on a machine that reaches no node. Checking the fleet is left to `hover doctor` and the manual's query.
- **Test:** `tests/finds/operator/test_rotation_skips_a_node.py`.
- **Status:** Open. No fix has been tried. A step that refused would need a way past dead nodes and a lost quorum, since a leaked key must be rotated even then.
