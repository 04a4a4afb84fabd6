# A list of bogons was refused where BFD is link-local

- **Found by:** A model tester, by reading [a fix](block_covers_the_router.md) that no release had.
- **How it showed:** In a unit test. A list with `fe80::/10` or `169.254.0.0/16` was refused whole, since it covered a router. 0.6.0 took it.
- **Cause:** Every address that asks by BFD was guarded. But nothing is forwarded from a link-local one, and no block applies to BFD.
- **Fix:** Link-local routers are not guarded.
- **Cost:** None.
- **Test:** `Blocks.AListOfBogonsMayCoverARoutersLinkLocalAddress`.
