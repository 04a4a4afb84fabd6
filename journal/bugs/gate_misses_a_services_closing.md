# A gate that missed all of `closing` never reset that service's clients

- **Found by:** Reading, in 0.6.0, and kept as a marked unit test.
- **How it showed:** A gate was down, cut off or without a quorum for the 60 s in which a removed service is `closing`. Its clients then hung until their server timed them out.
- **Cause:** Once the service had left the set, no question could name its connections.
- **Fix:** The set now lists *former doors*: the addresses and ports of removals that are over, unless another service has them. A quorum gives its word for each, and a change that takes one up again waits for older words to lapse.
- **Why only doors that the gate saw go:** After the removal, another balancer may bring clients to the same address and port. A gate that went by the list alone would reset those at each restart.
- **Test:** `tests/finds/drain/test_gate_misses_a_services_closing.py`, and `AGateThatMissesAllOfClosing…` in `tests/unit/gate_services_test.cpp`.
- **Cost:** Each gate takes one more census as a service goes.
- **Second fix:** A gate that also lost its folder, or restarted between learning of the end and getting the word, still reset nothing. It now keeps its doors in a map of 8 KB that its programs hold for the next process (`gate/notes.hpp`), and strikes a former door off once that is empty. `AProcessClosesAtAFormerDoor…` and the test with an empty disk show it. The map has room for 512 doors, and any more are kept only by the process.
