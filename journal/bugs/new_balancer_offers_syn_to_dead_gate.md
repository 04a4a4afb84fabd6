# A new balancer offers SYNs to a gate that has never answered it

- **Found by:** The [independent check](../independent-check.md), on a busy machine.
- **How it showed:** A balancer started from an old set while most of its peers were out. In its first 0.5 s it sent 17 SYNs to a gate that had been dead for over 2 s. That gate's programs bounced them, but a dead host would have lost them.
- **Cause:** A balancer that is needed stops waiting for a gate at its first missed poll, and calls it silent only later. It placed no SYN there meanwhile. But its table had just changed, so it offered SYNs to the former choices, and spared only the silent ones.
- **Fix:** A gate that has missed a poll and answered none gets no offer.
- **Options that lost:** Sparing every gate that has yet to be heard would include a new member, which another balancer may have sent the SYN's first copy. Waiting until the gate is silent would keep a needed balancer out for 0.5 s more.
- **Cost:** If such a gate is only slow, and has answered a first copy, a second backend may answer too. The same holds for a silent gate.
- **Test:** `ReusedPort.ANewBalancerOffersNoSynToAGateThatHasMissedAllItsPolls`, which fails without the fix.
