# A controller that resumes from a snapshot votes

- **Found by:** Reading the code.
- **How it showed:** A and B acknowledge a change while C is down. A stops, B's whole machine goes back to a snapshot, and C returns. B and C served without the change.
- **Cause:** The proof that a disk is current lives in the boot's id and in `/run`, and a snapshot of memory has both.
- **Fix:** A snapshot has the machine's steady clock too. Controllers now report that clock, and one that sees a sure peer's leap ahead of its own gives up its vote until the next recovery (`control/store/lost_time.hpp`). The first version let C count B's vote until B had heard it, which the test showed. So B also says what it takes each peer's clock to show. The earlier guess was that only wall clocks could show this, and those also leap when they are set.
- **Cost:** A machine that is frozen for over 2 s with its clock stopped counts as rebooted. If another controller is down then, changes wait for it. A paused process is not affected.
- **Status:** Open if the hypervisor advances the steady clock. For B and C that run is the same as one in which B was paused and A made no change. There they must serve, since A may have failed for good. It is also open if C runs 0.6.0, if B restarts before it hears a peer, or if B has not heard C for ten times the snapshot's age.
- **Test:** `Store.ResumedSnapshotDoesNotVoteWithOneThatLags`, and the marked `Store.NorDoesASnapshotVoteWhoseClockHasRunOn`. No virtual machine was tried.
