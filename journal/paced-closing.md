# Paced drains, rebalancing and dense gates

**Status: a draft, in [experiments/paced-closing.patch](experiments/paced-closing.patch).** Its five new system tests and 200 simulation seeds pass.
The existing system tests have not been run on it, and it has no manual. Without it, gates ignore `--spread-s`.

## The problem

A drain resets all its phones within seconds of its deadline. With 2 M connections that instead took 72 s, on the thread that answers polls, and a restarted gate was silent for 5 s.

## The draft

- **A spread drain** closes at the rate of what is left over the time that is left, longest silent first. So it needs no state, and allows for hang-ups and outages. Each close needs a quorum's fresh word.
- **The hook** posts once for each drain and gate process, after a word, since a server that says goodbye ends connections too. An undrain sends nothing: a handler that ignored the body would hang up on everyone.
- **A rebalance** is a 2 s lease in one controller, which the command renews. A stored record was rejected because it would outlive the command. The word carries each gate's floor and rate.
  It ends when no backend has over 1.05 times its share. It gives up once it has closed as many as there are, or makes no progress. Closed phones count until they are back, or slow redials would lower every share.
- **A restarted gate** takes in its claims in steps. Meanwhile it answers polls with a page that follows no cursor, so balancers keep their old claims and prove nothing by them.
  The first version stored half-counted claims; a unit test caught that.
- **Closing** runs on threads, in netlink batches that name sockets by the cookies of a census made before the deadline.

## Aborts a second

From the patch's `closing_sockets.cpp`: one run of 9,000 loopback sockets on three cores, with no gate and no server to wake.

| Threads | Batches of 1 | Batches of 32 |
| --- | --- | --- |
| 1 | 86,000 | 153,000 |
| 2 | 215,000 | 247,000 |
| 3 | 233,000 | 321,000 |

## What is left

Nothing was measured at 2 M connections, nor a deploy's busiest second. A BPF iterator with `bpf_sock_destroy` was not built.
A new balancer waits for a gate that is still counting, where it used to pass over a silent one. A socket that enters TIME_WAIT after the census is destroyed at the deadline, and counted as closed.
