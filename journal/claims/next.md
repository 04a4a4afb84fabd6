# Claims: what is left

Read [claims-with-numbers](claims-with-numbers.md), [entries-that-fit](entries-that-fit.md) and [one-table-one-log](one-table-one-log.md) first.

## Missed, and made worse

The figures are in [claims-with-numbers](claims-with-numbers.md#measured). Profile each before changing anything.

- **A lost zone's live clients still wait 5 to 13 s** in `bench-scale --roles zone`. Try it with `--threads 4` and with XDP, then see item 5 below.
- **A start takes 18 to 23 s at 100 million,** where it took 5. After a crash of all balancers, clients without stamps wait that long. Try huge pages, and no look at the tracking table during a first snapshot.
- **Floods cost XDP 1.7 times as much.** Begin the two rows' reads before the tracking bucket's, or keep a byte of fingerprint for each cell in a table of its own.
- 5 million new connections a second: it follows 1.5 to 1.8 million. 500 million connections: the benchmark takes that, and no run has finished. The gates' CPU and dense gates' memory were not measured.

## Left, worst first

1. **A device with a fixed first sequence number can still stray,** and on a large fleet somewhat more often than before, since every balancer has its claim. A gate could see the pattern (the same first number as the 5-tuple's last connection, or a small one) and give no numbers for such a connection.
2. **Nobody who did not write it has run a record of clients against it,** and the simulation has run only hundreds of seeds. Run 200,000. Its clients do not reuse ports as Linux does with a chosen cookie, so the unit tests are what hold that case.
3. **Heirs get an amendment for each change of the numbers,** and dumps still run on a timer. The file `opened` is not written from the log. So the gates' CPU has not fallen to a third.
4. **A dense gate rereads only 5,000 sockets a second.** With 2 million, a quiet connection is read every 400 s, and one that bursts past its claim needs a lookup until then. A notice from the gate's programs, when a segment crosses a step of 64 KiB, would replace the sweep.
5. **A removed gate's clients still go through the control thread** on their way to the heirs. XDP could send the headers, since the claim names the gate. `Lookups::admit_orphan` should also give the whole orphans' room to a packet whose stamp names a removed gate that never claimed it.
6. **The table takes 11.6 bytes a connection, all at the start.** Only connections without stamps need numbers, but for bare keepalives. Cells of four bytes for the others would nearly halve it.
7. A SYN on a claimed 5-tuple could be offered in XDP: `find_claim()` names the gate.
8. In a storm, `answered_choice` could take the gate that `recent_syns` names.
9. `ClaimIndex::spills()` has no metric, so an operator cannot see that `sizes.fleet_connections` is too small.
10. The engine that `Allowances::tick` takes is no longer used. `unfiltered_buckets` is named after the Bloom filter.

## Traps

- Pages must be applied exactly once and in order. Claims are counted.
- `XdpView::find_claim` ignores its argument, and returns the search for the arrival's hash.
- A test that needs a lookup must outrun the claim, or use a RST, or a scripted gate's `hold()`, which gives no numbers.
- For the mixed fleet there are `src/{packet,balancer,gate}/upgrade/short_*`, `has_short_keys`, `Poll::reads_numbers`, and `held` and `released` in `ClaimPage`.
