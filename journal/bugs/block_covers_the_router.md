# A block could cover the BGP router

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** `hover block add` accepted the address of the manual's router, which the manual says is refused.
- **Cause:** Controllers knew only the routers of `network.routers`, which an ordinary fleet leaves out.
- **Fix:** Balancers report the routers that ask them by BFD, in both families.
- **Test:** `tests/finds/floods/test_block_covers_the_router.py`.
- **Cost:** None. A router that has no BFD and is not listed is still unknown to the fleet.
