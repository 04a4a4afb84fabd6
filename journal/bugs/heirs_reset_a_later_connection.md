# An heir could reset a later connection on the same 5-tuple

- **Found by:** Reading, when wills were built.
- **How it showed:** In a unit test. A client that had dialled again from its old port was sent four pairs of resets. One ends the new connection once in 2^31, or once in 2^16 behind a NAT that takes any reset in its window.
- **Cause:** An heir looked only among its own sockets.
- **Fix:** It [has each line cleared](../wills.md#clearing-a-line) by a balancer, which asks the live gates that claim the 5-tuple.
- **Cost:** A reset leaves a round trip and a tick later, and none leaves while no balancer answers. A line that a silent member claims by chance waits for that member. A rebooted gate answers four lookups for each connection that it lost.
- **What is left:** A connection that is newer than the balancer's last claims from its gate is not seen, and has the old odds. No fix can close that gap wholly: a client may dial while the reset is on its way, after any question has been answered.
- **Test:** `Heirs.APhoneThatHasRedialledFromItsPortIsNotTold`, `Heirs.APhoneThatALiveGateMayHaveWaitsForItsAnswer` and `LostZone.AnHeirIsToldWhichTuples...`. `LostZone.EvenIfTheConnectionIsNewerThanItsGatesLastPoll` is marked.
