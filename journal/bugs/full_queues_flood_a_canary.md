# A pool whose queues were briefly full gave its clients to a canary

- **Found by:** A model tester, in [a fix](cap_strands_phones_beside_room.md) before it was released.
- **How it showed:** With roomy caps, and servers that stalled for 0.8 s at a time, a canary of 1% got 556 of 2,000 clients.
- **Cause:** A full queue refuses a SYN as a full cap does.
- **Fix:** Twelve refusals send a SYN to another pool only if each gate was within 1,000 places of its cap at its last poll.
- **Test:** `tests/finds/placement/test_full_queues_flood_a_canary.py`.
- **Cost:** A burst of more than that for each gate can overfill a pool until the next poll.
