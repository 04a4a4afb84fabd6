# Blocks that lag

## The problem

A balancer took a version only whole. Gates hold no blocks, so [one block](bugs/block_stops_gates_relaying.md) stopped them from relaying any change.
And a drain [waited behind 900,000 blocks](bugs/backend_change_waits_behind_blocks.md), at 32 datagrams for each round trip.

## Options

| Option | Result |
| --- | --- |
| Gates hold the blocks too | Not built. It costs each gate up to 21 MB, and a change still waits behind them |
| Larger bursts | Not built. It only shortens the wait |
| Graft the old blocks into the new tree | Not built. No signature covers that tree, so it could not be saved or served |
| A second fetcher and shelf, as a gate has | Not built. It doubles the requests for every change |
| Act on a part that the shelf keeps anyway | Built |

## What was built

A balancer already kept a gate's part of a later version, to offer it to the controllers. Now it steers by that part (`Shelf::foremost`), and screens by its last whole copy.
A fetch asks for the services first, and shelves them as such a part once they have come. What is left of it gives way to any later version, and the blocks that have come are kept.

The limit on SYNs lags with the blocks, or it could take effect before its exemptions.
A greeting names both versions. Drains are confirmed by the later. `LAG` counts from the whole one, and an empty store waits for that one.
A starting balancer still waits up to 10 s for its blocks, and one with no whole copy follows no part.

The simulation showed the same queue from another side: an empty balancer asked one gate after another for a version, and no controller got a turn.
One gate's part now stands for all, and a source of whole copies goes next after a gate.

## Cost

A balancer that reaches only gates still gets no new blocks. A 0.6.0 controller shows no lag for it. If that controller has lost its disk too, it waits for a restore.
