# A flood with the phones' options and networks delays their greeting

- **Found by:** A model tester, on 0.5.0, as what remains of [flood_imitates_phones](flood_imitates_phones.md).
- **How it showed:** 10 of 10 phones whose last ACK was lost among 20,000 spoofed copies of a real SYN were not greeted in 15 s.
- **Cause:** All that the gate has of such a phone is its SYN.
- **Fix:** Networks that have finished a handshake are asked first, which greets them all if the fakes' addresses are elsewhere.
- **Test:** `tests/finds/handshake/test_flood_imitates_addresses.py`.
- **Status:** Open if the fakes are from such networks too, or the phone is not. [No order within the budget can mend that](../who-is-asked-again.md#what-cannot-be-done) if fakes and phone come from the same networks.
  That proof does not cover a flood that finishes one handshake from a /20 of its own, and sends its fakes from there. 10 of 10 phones went ungreeted then too. Now a network with 500 unfinished handshakes
  is no longer familiar, and all 10 are greeted. A flood that has hosts in so many networks that each stays under 500 is one of the crowd, and the proof applies.
- **Built and rejected:** Answering only a SYN that comes twice passes the test, costs every client 1 s, and fails against a flood that sends twice. See [the trials](../placing-trials.md).
