# A block may cover the BGP router

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** `hover block add` accepted the address of the manual's router, which the manual says is refused.
- **Cause,** by reading: Controllers know only the routers of `network.routers`, which an ordinary fleet leaves out.
- **Test:** `tests/finds/operator/test_block_covers_the_router.py`.
- **Status:** Open. No fix has been tried.
