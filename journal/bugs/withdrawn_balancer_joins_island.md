# A drain succeeded beside a balancer that had returned unheard

- **Found by:** A model tester, on 7b6e00d.
- **How it showed:** A backend and a balancer lost the other backends and balancers, and the balancer withdrew. Then they lost the controllers too, so it returned to service. `hover backend drain` exited 0, and the backend took 17 of 60 new phones. With all links cut at once it exits 1.
- **Cause:** `NodeWatch::ready_without` trusts a silent balancer's last word that it was not ready. One that withdrew for its losses returns as soon as nobody tells it of a better one.
- **Fix:** A silent balancer counts as behind whatever it last said. So a dead backend's drain also exits 1 while a listed balancer is stopped.
- **Test:** `tests/finds/drain/test_withdrawn_balancer_joins_island.py`.
