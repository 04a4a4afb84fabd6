# What a late copy still loses

- **Found by:** Reading the code.
- **A lifted block returns** from a lost history once the store has forgotten the lifting, which takes 10,000 ended requests or 180,000 addresses. [Dropping every unknown block from before that time](../experiments/forgotten-lifts.patch) was built. It passed the marked assertion, and failed the one before it: a block that nobody had lifted was lost. The records say the same of both, so only a memory without bound could tell.
- **A copy from before a forgotten removal adds no backend.** Its rows could be held, as those of [a later copy](forgotten_removal_is_undone.md) are. But such a copy may have up to 16,384 backends that were removed, and they would take every id. Not built.
- **A copy whose key has been retired is refused.** It cannot be told from one that a thief of that key has made, and the key is retired to refuse those. `hover status` says `TOO OLD`.
- **A backend beyond 16,384, or a port beyond 16,** keeps its record but is left out of the set. A stamp has no more ids. The log names it, and a restore is refused instead.
- **Format 1** orders two lost histories by their counters, and has [its other limits](../merging-histories.md#what-is-left). Its records must stay readable by 0.5.0, which has no place for a date. [One attempt](returning_gate_is_overruled.md) made things worse, and no other was made. `hover upgrade finish` ends them all.
- **Test:** One marked unit test for each, in `Blocks`, `StoreLimits`, `CopyExchange` and `Merge`.
