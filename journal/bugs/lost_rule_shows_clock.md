# Replies by a second link showed the real clock while the rule was missing

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** Between 4 and 40 of 40 phones hung for good.
- **Cause:** Only the fleet's device had the filter that guards that gap.
- **Fix:** Every Ethernet device that the programs have sent by gets it, at priority 6082. That alone left a device unguarded just after its first reply, and phones refused 114 segments in one run of the test. So a gate that starts also guards each device with a single-path route to a router. A phone that takes the clock all the same now recovers: see [stamps-that-heal.md](../stamps-that-heal.md). Guarding every device was rejected, since a `clsact` on each container's veth keeps others from adding an `ingress` qdisc.
- **Test:** `tests/finds/host/test_lost_rule_shows_clock.py`.
- **Cost:** One more filter to remove with the gate.
