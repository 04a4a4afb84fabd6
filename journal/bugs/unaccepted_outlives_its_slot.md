# A phone that was never accepted is not reset after a reboot, once its slot has moved

- **Found by:** A model tester, with `mixed_check.py` on seeds 20020 and 20038.
- **Promise:** C5 and N5.
- **How it showed:** In each seed one phone without timestamps connected just before its backend went down, and no server accepted it. It waited 35 s for a greeting, then spoke for 20 s and was not reset.
- **Cause:** No heir has the connection, and no balancer tracks it. If the gate has also lost its claim on the bucket, only the cookie names it. Any ACK names some gate, so a balancer asks that gate only if it has or lately had the slot, or was sent the SYN.
  This is the reading of the code that the test bears out. The two seeds fit it, but their lookups were not recorded.
- **Test:** `tests/finds/resets/test_unaccepted_outlives_its_slot.py`, in which the backend loses its disk. In three runs 8, 11 and 17 of 40 phones hung, and on 0.5.0 all 40 did.
  With the disk kept and the reboot straight after the handshakes, some phones hung in 2 of 5 runs, and in none of 6 on 0.5.0. The likely cause is a claim that had yet to be written. The runs are too few to say whether this release writes it later.
- **Fix:** Once every member has denied the segment, the gate that its cookie names is told of the orphan, and checks the seal. It is not asked, so a blind ACK has no better chance of opening a socket.
  The flow must come twice, no flood of unknown packets may be under way, and the balancer must have first heard of that gate's boot within the hour. The test then passed in three runs of three.
- **Cost:** Calculated, a segment that no member owns passes once in 3 million for each such gate: two readings, one id in 16,384, five seals in 1,024, and one spare bit. With 1,800 gates and a balancer that has just started, that is one in 1,900.
  It matters only to a live connection on a host outside the set, whose packets are being dropped anyway.
