# A balancer that could deliver nothing stayed in ECMP

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** 22 to 24 of 60 connections hung, in each of three kinds of cut.
- **Cause:** Any message from anyone counted as company, and relayed polls took another port than packets.
- **Fix:** It withdraws when another balancer does better, and polls a relay's data port. See [When to withdraw](../when-to-withdraw.md).
- **Test:** `tests/finds/withdrawal/test_useless_balancer_stays.py`.
- **Cost:** A question to each controller every second. It leaves after a round and about 4 s.
