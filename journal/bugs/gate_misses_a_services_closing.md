# A gate that missed all of `closing` never reset that service's clients

- **Found by:** Reading, in 0.6.0, and kept as a marked unit test.
- **How it showed:** A gate was down, cut off or without a quorum for the 60 s in which a removed service is `closing`. Its clients then hung until their server timed them out.
- **Cause:** Once the service had left the set, no question could name its connections.
- **Fix:** The set now lists *former doors*: the addresses and ports of removals that are over, unless another service has them. A quorum gives its word for each, and a change that takes one up again waits for older words to lapse.
- **Why only doors that the gate saw go:** After the removal, another balancer may bring clients to the same address and port. A gate that went by the list alone would reset those at each restart.
- **Test:** `tests/finds/resets/test_gate_misses_a_services_closing.py`, and `AGateThatMissesAllOfClosing…` in `tests/unit/gate_services_test.cpp`.
- **Cost:** Each gate takes one more census as a service goes.
- **What is left:** A gate that also loses its folder, or restarts between learning of the end and getting the word, still resets nothing. It cannot tell those clients from another balancer's. Keeping the owed doors in its BPF tables might mend that, and has not been tried. The test with an empty disk is marked.
