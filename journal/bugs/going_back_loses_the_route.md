# Going back to 0.3.0 left no route

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** Each balancer that went back by the manual left the router. It ended with 0 of 3 next hops and every phone unanswered, while `hover status` called all three ready.
- **Cause:** The router judged next hops by BFD, which 0.3.0's balancer does not answer, and 0.3.0's BIRD file lacks the template that the balancers named. The manual had no step for either.
- **Fix:** The manual first takes the router and the balancers' BIRD back to sessions that both releases can keep. The gate's row also lacked enabling its unit, and its sysctls.
- **Retired:** From 0.6.0 on, programs of 0.3.0 and 0.4.0 cannot run in the fleet, so this cannot happen. Its test was `tests/finds/operator/test_going_back_loses_the_route.py` at 63c55b6.
- **Cost:** Every BGP session starts again once, so phones wait a second or two. 0.3.0 cannot be changed, so no program can enforce the steps.
