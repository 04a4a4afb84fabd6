# An heir could reset a later connection on the same 5-tuple

- **Found by:** Reading, when wills were built.
- **How it showed:** In a unit test. A client that had dialled again from its old port was sent four pairs of resets. One ends the new connection once in 2^31, or once in 2^16 behind a NAT that takes any reset in its window.
- **Cause:** An heir looked only among its own sockets.
- **Fix:** It [has each line cleared](../wills.md#clearing-a-line) by a balancer, which asks the live gates that claim the 5-tuple.
- **Cost:** A reset leaves a round trip and a tick later, and none leaves while no balancer answers. A line that a silent member claims by chance waits for that member. A rebooted gate answers four lookups for each connection that it lost.
- **What is left:** A connection that is newer than the balancer's last claims from its gate is not seen, and has the old odds. No fix can close that gap wholly: a client may dial while the reset is on its way, after any question has been answered.
- **What failed:** [Asking the gate that a SYN would go to](../experiments/clear-with-the-syns-gate.patch) as well. In a unit test that spares a connection which no poll has fetched. It misses one whose gate is silent or got a SYN that was passed on, so the marked test still fails.
  And it puts a question for every reset. In `zone/lost.toml` that would be about 20,000 a second at each balancer (calculated), just when live clients need its lookups. We could not run that at full size, so it was not kept.
- **Two runs:** In one, an idle client of a dead backend waits for the number N. The other is the same until the reset has left. The network then delays it, while the client dials again from that port and comes to wait for N.
  The first demands the reset and the second forbids it, and waiting only moves that moment. Nor can a gate keep its connections away from N, since each byte that a server sends moves the number on. Every TCP host's resets have this risk.
- **Test:** `Heirs.APhoneThatHasRedialledFromItsPortIsNotTold`, `Heirs.APhoneThatALiveGateMayHaveWaitsForItsAnswer` and `LostZone.AnHeirIsToldWhichTuples...`. `LostZone.EvenIfTheConnectionIsNewerThanItsGatesLastPoll` is marked.
