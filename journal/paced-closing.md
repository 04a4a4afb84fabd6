# Paced drains and rebalancing

## The problem

A drain reset all its phones within seconds of its deadline, and where nobody hangs up, new backends never filled. [Dense gates](dense-gates.md) covers how fast a gate can close.

## The design

- **A spread drain** closes at the rate of what is left over the time that is left, longest silent first. So it needs no state, and allows for hang-ups and outages. Each close needs a quorum's fresh word.
- **The hook** posts once for each drain and gate process, after a word, since a server that says goodbye ends connections too. An undrain sends nothing: a handler that ignored the body would hang up on everyone.
- **A rebalance** is a 2 s lease in one controller, which the command renews. A stored record was rejected because it would outlive the command. The word carries each gate's floor and rate.
  It ends when no backend has over 1.05 times its share. It gives up only if it [makes no progress](#when-to-give-up). Closed phones count until they are back, or slow redials would lower every share.

## When to give up

The first rule stopped at as many closes as there were connections. That looked generous, and was not. If a share *p* of the clients returns to the full backend, moving the
other 1 − *p* of them takes as many closes as there are connections, whatever *p* is. So filling new backends from one old one always ran right up to the limit, and chance decided.

| Option | Verdict |
| --- | --- |
| A larger multiple | It only moves the edge, and lets a hopeless rebalance reset everyone several times |
| Steer SYNs away from gates that are shedding | It saves closes, but changes the shares of new connections, and a rule to end by is still needed |
| Only the time without progress, 30 s | At 100 a second, a hopeless pool of 2,000 takes 3,000 resets, where it took 2,100 |
| The largest fall within a window | A small excess that is closed and comes back passes for progress for ever |
| Closes or time since the excess was last at a new low, for each pool | Chosen. The excess cannot fall for ever, so it ends |

A low can be too good, since it may be read while the closed clients are still away. Closing those that return takes *p* times the pool's connections, which is within the limit.
The limit is at least 100 closes, so that a pool of four is not given up by chance.

## Measurements

`lab/scenarios/closing/spread-deploy.toml` deploys 10 backends with 20,000 phones that never hang up. It ran on three cores, and the target is a busiest second of 1.5 times the mean.

| `--balance` | Reconnects a second: mean, peak | Ratio | The lab's longest stall |
| --- | --- | --- | --- |
| `connections` | 246, 276 | 1.12 | 65 ms |
| `connections` | 246, 277 | 1.13 | 36 ms |
| `connections` | 251, 499 | 1.99 | 706 ms |
| `weight` | 333, 698 | 2.10 | 385 ms |

Stalled phones see their resets in a bunch, which accounts for most of the third row. We expected the spread alone to be enough, but under `weight` the fullest backend held 2.57 times its share,
so its drain runs at about 1.5 times the mean even with no stall. The scenario therefore balances by connections, as the manual recommends.

A fifth run, by connections, shared four cores with a lab of 40 backends, and **failed**: three connections of one backend waited over 10 s, and the ratio was 2.67.
The lab's routers dropped 18,041 packets and held one for 7.4 s, which is the likely cause but is not proved.

`rebalance.toml` doubles a pool, and rebalances at 500 a second while a gate, a controller and a balancer fail. In one run it ended even after about 41 s, at a mean of 467, and broke nothing.
It closed 18,950 where 10,000 had to move, since under `weight` half of the phones return to the full backends.
