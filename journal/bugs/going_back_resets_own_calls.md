# Going back to an older gate resets its host's calls to the fleet

- **Found by:** A model tester. It is a step back: under 0.6.0 such calls stayed on the host, and outlived a return to 0.5.0.
- **Promise:** N15 and C1.
- **How it showed:** A host called the service while its backend drained, so other backends took the calls. After the undrain its gate went back to 0.5.0, and all ten calls were reset. A return to 0.6.0 did the same, also to a container's calls. A restart on this release reset none.
- **Cause:** The host has the address that it calls, so [only the gate's filters](../own-calls.md#how-it-works) keep those calls off its own kernel. An older gate switches them off as it starts, [for new calls' sake](older_gate_leaves_own_calls_hanging.md). The next segment then meets the host's own listener, which resets it.
- **Test:** `tests/finds/upgrade/test_going_back_resets_own_calls.py`.
- **What we tried:** [The filters go on carrying the calls that are open](../experiments/calls-outlast-going-back.patch), and a second one on the fleet's device lets their replies in. All ten calls then survived, and the host still reached its own server under 0.6.0.
- **Status:** Open. The patch leaves out containers and a second fleet device. It also keeps programs at work under an older gate, for good and with a list of addresses that nobody renews. No tester has tried that.
