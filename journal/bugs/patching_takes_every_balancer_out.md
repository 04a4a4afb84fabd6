# The patch routine takes every balancer out

- **Found by:** A model tester, on 7e18cb0.
- **Promise:** B3, A14.
- **How it showed:** BIRD did not come back after each balancer's patch. Each read `READY yes`, which is all that operations.md waits for. The router ended with no next hop, 20 of 20 phones got no answer, and status called all three ready. With BIRD back, all were answered.
- **Cause:** `ready` said that a balancer could forward, not that a router sends to it. Only `hover doctor` asks BIRD.
- **Fix:** Status calls a balancer not ready, and says why, while it has [no sign of a router](lost_balancer_yields_to_nobody.md) and others have. In an idle fleet with neither BGP nor BFD nobody has a sign, so there it cannot tell.
- **What failed:** BFD as the sign. A router that runs BIRD keeps asking while BGP is down, and the balancer answers. So the balancer also looks for a TCP connection on port 179.
- **Test:** `tests/finds/cli/test_patching_takes_every_balancer_out.py`.
