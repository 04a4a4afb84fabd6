# Balancers withdrew for a service that is never sent to them

- **Found by:** A model tester, in [a fix](firewall_on_a_second_service_goes_unseen.md) that no release had.
- **How it showed:** Two balancers of four got only the public service, and barred an internal one. Both withdrew, which left the public service with none.
- **Cause:** The fix assumed that routers send every service to every balancer.
- **Fix:** It was taken back, since the old bug is the lesser.
- **Test:** `tests/finds/withdrawal/test_edge_balancers_withdraw_for_an_inner_service.py`.
