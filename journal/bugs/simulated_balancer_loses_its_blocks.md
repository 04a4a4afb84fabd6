# The simulation's balancer lost its blocks with a set that came without them

- **Found by:** New seeds of the simulation: 7009074 with `--services --moves`, on 529d413c.
- **How it showed:** A blocked packet reached a gate, 3.3 s after its balancer had resumed from a pause.
- **Cause:** The simulation, not the product. A balancer may follow a set [before its blocks have come](backend_change_waits_behind_blocks.md). The program reads its blocks from `whole_set()`, but the simulation still read them from each new set. A set without blocks emptied the table, and their arrival made no new set.
- **Fix:** The simulation reads `whole_set()` too. No check has changed.
- **Test:** That seed, which passes on that commit with this change. Later commits play it differently.
