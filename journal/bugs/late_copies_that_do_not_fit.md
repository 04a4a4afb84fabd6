# What a late copy still loses

- **Found by:** Reading the code.
- **A lifted block returns** from a lost history once the store has forgotten the lifting, which takes 10,000 ended requests or 180,000 addresses. [Dropping every unknown block from before that time](../experiments/forgotten-lifts.patch) was built. It passed the marked assertion, and failed the one before it: a block that nobody had lifted was lost. The records say the same of both, so only a memory without bound could tell.
- **A copy from before a forgotten removal adds no backend.** [The attempt](../experiments/unseen-past-the-horizon.patch) took in, as held, each backend whose date the store's lineage does not cover. It passed the marked test. But a copy that had only rested then brought back 1,000 of 1,000 removed backends, where today it brings none. A founding on sound disks notes no ancestor, and 0.6.0 notes none at all, so such a history looks like a lost one. Noting every founding from now on would mend that only once no copy of 0.6.0 can return. It was not built.
- **A copy whose key has been retired is refused,** and `hover status` says `TOO OLD`. No fix is possible once the key is retired. In one run a node returns with a drain that the store acknowledged and lost. In another, nobody asked for it, and a thief of the old key has signed the same bytes and offers them from that node. Every other node sees the same in both, and only the first may be obeyed. Waiting tells nothing, since no other copy exists, and holding the drain would let the thief shut every backend. What is left is not to retire the key: `hover keys retire` names the nodes that do not answer, but goes on without them.
- **A backend beyond 16,384, or a port beyond 16,** keeps its record but is left out of the set. The log names it, and a restore is refused instead. [The attempt](../experiments/seat-on-removal.patch) gave such a backend the next id that a removal freed. It cannot help while the set is full, so the marked test still failed. After a forced removal it gave out an id that phones still carry, which `add` refuses for three hours. More ids would change the stamps and cookies of live connections, and were not tried. Nothing was tried for ports.
- **Format 1** orders two lost histories by their counters, and has [its other limits](../merging-histories.md#what-is-left). `hover upgrade finish` ends them all.
  - [Counting a founding's versions from its clock](../experiments/founding-counts-from-the-clock.patch) took the seeds that undo a request from 18 of 20 to none. But a store that is founded while the balancers are silent then passes for newer than their set: it merged none of their 30 backends, where today it merges all. That needs only one loss, and the bug needs two.
  - For histories that 0.5.0 wrote and only nodes hold, no fix is possible. Their sets have counters and no time. So two foundings that take the same requests leave the same bytes whichever came first, and the later one must win. No node that could be waited for knows more.
  - The attempt for [a drain that only its gate holds](returning_gate_is_overruled.md) made things worse. None was made for an `apply` that ends a drain, or for [an earlier etcd](earlier_etcd_never_rejoins.md).
- **Test:** One marked unit test for each, in `Blocks`, `StoreLimits`, `CopyExchange` and `Merge`.
