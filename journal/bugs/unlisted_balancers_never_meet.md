# Balancers that no file lists never met

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** With the listed one down and one link cut, 23 of 40 connections hung.
- **Cause:** A balancer greeted only the peers that it knew.
- **Fix:** Controllers tell each balancer of the others. See [When to withdraw](../when-to-withdraw.md).
- **Test:** `tests/finds/channel/test_unlisted_balancers_never_meet.py`.
- **Cost:** A question to each controller every second.
