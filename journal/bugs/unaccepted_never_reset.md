# A phone that had not been accepted was never told of a deadline or a reboot

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** 20 of 20 phones without timestamps, whose last ACK was lost, were neither served nor reset.
- **Cause:** An orphan needed a claim, an entry or a stamp, and such a handshake leaves none.
- **Fix:** A gate that the cookie names is told of the orphan too, and resets the phone if the seal is of this boot or the last. Answering the lookup as a grave does would have needed no balancer's help,
  but would reset a live stranger once in a million without every claimant's no.
- **Test:** `tests/finds/resets/test_unaccepted_never_reset.py`.
- **Cost:** None measured. After a reboot it needs the state folder. The gate must have the flow's slot in this table or the last, or claim its bucket:
  it writes down those of its latest 2,048 handshakes, since the record check met phones whose gate had lost the slot. Writing down every bucket was tried first, and let a flood grow the file.
