# A controller that resumes from a snapshot votes

- **Found by:** Reading the code.
- **How it shows:** A and B acknowledge a change while C is down. A stops, B's whole machine goes back to a snapshot, and C returns. B and C serve without the change.
- **Cause:** The proof that a disk is current lives in the boot's id and in `/run`, and a snapshot of memory has both.
- **Status:** Open. For B and C this run is the same as one in which B was only paused and A made no change. There they must serve, since one controller may fail for good. A peer's memory is no help, because only A saw B's later state. A jump of the wall clock comes only once NTP has run, and also when an operator sets a clock, which is the remedy for waiting changes while one controller is down. Only a hypervisor's generation id could tell. That was not built, since it cannot be tested without virtual machines.
- **Test:** `Store.ResumedSnapshotDoesNotVoteWithOneThatLags`, marked.
