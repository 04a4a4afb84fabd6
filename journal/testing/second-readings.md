# Tests that 0.7.0 replaced

A model that wrote none of these changes read them, in the diffs. Those not listed were as strict or stricter. [Format 1's](../store/deleting-format-1.md#a-second-reading-of-the-tests) are apart.
Each row is a promise that the product no longer makes, as it stood when it was read.

| Change | What the old test demanded | Verdict |
| --- | --- | --- |
| A gate with new tables takes only remembered cookies | A handshake outlives the loss of the tables, and an overrun in a gate's first 70 minutes | Looser. It trades a second read for a reset, which is the lesser harm. The old expectations should stay as known issues |
| Endpoints, in the simulation | A crashed backend's packet reaches no other gate | Looser between the gates of one node. It should be narrowed to the node's own gate, or promise 3 should say so |
| The service's address is foreign | A container that is neither routed nor masqueraded can call the service, and a backend drops forged segments from that address | Looser, by design. The first has an upgrade step |
| The same, for a SYN proxy | It works on a backend that has no route to the service's address | Looser. The test's backend was given the route that the manual asks for, and the regression is not mended |
| Outlines have gone | A new balancer that is needed finds a client without stamps before its claim has come | Looser. That client now waits for the claims. The rewritten tests of claims were compared by name only |
| Eviction may take two thirds | It never takes over a third | A new rule, whose tests pin both sides of it |
| Claims carry numbers, in `bench-scale` | A calm newcomer asks at least one question | A little looser. It has nothing to ask now, and its longest wait counts no right answers. Every client must still be rescued, and a flooded one must still ask |
| The tests of a gate's overflow | A refused first message is `bounced`, and after a reset no socket opens | The first was loosened for no reason, and is back. The second stands as a known issue's mark, which fails if a socket opens |
| Claims are followed unasked, in `bench-scale` | A newcomer forwards no fake ACK | Looser, by design. The old rule failed in the second whole run and in 1 of 69 runs after it. In two floods of 16 s, one fake of about a million matched a claim, with a label that lets the gate bounce it. So that cause is inferred: the failing runs kept no packet. Only fingerprints filter these fakes, whose numbers fit every claim. Three may now pass, and any other stray still ends the run |
