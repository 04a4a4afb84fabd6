# A thousand fakes a second stalled a chosen phone

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** 10 of 10 phones without timestamps waited over 10 s.
- **Cause:** The fakes used up their flow's 32 lookups a second.
- **Fix:** When that happens the balancer asks the claimants where the socket stands, and makes the entry from the answer. Sending all of the flow's packets to the claimant would have been a guess.
- **Test:** `tests/finds/floods/test_few_fakes_stall_one_phone.py`.
- **Cost:** One question a second for such a flow. It needs a 0.5.0 gate.
