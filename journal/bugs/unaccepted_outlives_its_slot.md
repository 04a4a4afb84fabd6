# A phone that was never accepted is not reset after a reboot, once its slot has moved

- **Found by:** A model tester, with `mixed_check.py` on seeds 20020 and 20038.
- **Promise:** C5 and N5.
- **How it showed:** In each seed one phone without timestamps connected just before its backend went down, and no server accepted it. It waited 35 s for a greeting, then spoke for 20 s and was not reset.
- **Cause:** No heir has the connection, and no balancer tracks it. If the gate has also lost its claim on the bucket, only the cookie names it. Any ACK names some gate, so a balancer asks that gate only if it has or lately had the slot, or was sent the SYN.
  This is the reading of the code that the test bears out. The two seeds fit it, but their lookups were not recorded.
- **Test:** `tests/finds/record/test_unaccepted_outlives_its_slot.py`, in which the backend loses its disk. In three runs 8, 11 and 17 of 40 phones hung, and on 0.5.0 all 40 did.
  With the disk kept and the reboot straight after the handshakes, some phones hung in 2 of 5 runs, and in none of 6 on 0.5.0. The likely cause is a claim that had yet to be written. The runs are too few to say whether this release writes it later.
- **Status:** Open.
