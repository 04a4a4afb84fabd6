# A gate takes the qdisc that a container's runtime needs

- **Found by:** A model tester, in the first form of [the fix for containers' calls](../own-calls.md#containers). It was never released.
- **Promise:** C10.
- **How it showed:** The gate put `clsact` on each new veth within 0.1 s. Adding an `ingress` qdisc there, as a runtime does to limit a rate, then failed.
- **Cause:** A filter needs that qdisc.
- **Fix:** Such a device gets the program by tcx, which needs none. The link is pinned, so that it outlives the process.
- **Test:** `tests/finds/host/test_gate_takes_a_containers_ingress_qdisc.py`.
