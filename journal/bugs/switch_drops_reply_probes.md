# No reply is relayed behind a switch that drops the gate's probes

- **Found by:** Reading. It was a stated limit of 0.6.0.
- **Promise:** N3.
- **How it showed:** A backend's replies were lost, and so was every packet with two equal addresses. Its 20 clients hung. If those packets passed, their replies were relayed.
- **Cause:** A probe goes from the service's address to itself, so both of [a pair](../reply-paths.md) are lost, and no relay seems better.
- **Test:** `tests/finds/paths/test_switch_drops_reply_probes.py`.
- **Status:** Open, and no fix has been built. A probe must come from the service's address, and be routed back to a balancer. Only a second address of the same family would do, and most fleets have none.
