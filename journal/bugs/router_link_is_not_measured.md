# Phones hung behind a router's link that lost large packets

- **Found by:** A model tester, on the work for 0.6.0.
- **How it showed:** The link from the router to one balancer lost packets of over 1,200 bytes. That balancer stayed in service, and 39 of 400 phones hung.
- **Cause:** Only BFD crossed that link, and its hellos are small.
- **Fix:** Each balancer [probes the link](../router-link.md), and the loss counts in the rule for withdrawal.
- **Test:** `tests/finds/withdrawal/test_router_link_is_not_measured.py`, and `RouterLinks.*`.
