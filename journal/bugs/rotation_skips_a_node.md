# A rotation's next step does not check the last

- **Found by:** Reading, in 0.6.0.
- **How it showed:** One gate missed `hover keys add`. `hover keys use` succeeded, and that gate was silent once the others had reloaded.
- **Cause:** The commands only edit files, perhaps on a machine that reaches no node. Checking the fleet is left to `hover doctor` and the manual's query.
- **Fix:** `use` and `retire` read every node's metrics first, and refuse if one still shows other keys after 2 s. `--force` overrules that. The metrics need no key and no quorum, and nodes of 0.6.0 have them.
- **Rejected:** Refusing for a node that does not answer. A leaked key must be rotated while nodes are down, and the keys may be kept on a machine that reaches none. Such nodes are named.
- **Test:** `tests/finds/channel/test_rotation_skips_a_node.py`.
- **Cost:** Each of the two steps takes one scrape of the fleet, and 5 s more if no controller answers.
