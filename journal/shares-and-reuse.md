# A share error of 11.7%

## The problem

One run of 0.3.0 with floods, a deploy, few timestamps and much reuse of 5-tuples missed promise 5, and nobody knew which had done it.
We suspected the flood: a busy gate that looks silent loses its SYNs.

## The experiment

[`experiments/share-reuse.toml`](experiments/share-reuse.toml) has all four, on eight backends and the socket engine. The variants
drop its events or set `vanish_share` to 0. [`experiments/share-accounts.patch`](experiments/share-accounts.patch) makes the checker print
each backend's account, and the same again with only the first use of each 5-tuple. Each row is three runs, so 24 accounts. The last three
columns are the errors' root mean square in standard errors, which is 1 for a fair draw.

| | Worst error of each run | Connections as independent draws | 5-tuples as draws, weighted by their uses | First uses only |
| --- | --- | --- | --- | --- |
| 0.3.0, all four | **11.3%**, 4.3%, 6.5% | 3.8 | 1.35 | 0.97 |
| 0.3.0, without reuse | 2.7%, 2.2%, 2.1% | 1.1 | 1.1 | 1.1 |
| 0.3.0, without floods or deploy | 5.2%, 4.0%, **12.3%** | 3.4 | 1.1 | 1.2 |
| Now, all four | 5.9%, 7.0%, 9.2% | 4.0 | 1.4 | 1.1 |

## What it is

Reuse alone. A 5-tuple hashes to the same backend each time, so a phone that vanishes and is followed on its port nine times is one draw
counted ten times. A backend that is due 5,000 connections has had about 800 draws. The first uses are placed fairly in every row.

A deploy adds a little: in the first row the two backends deployed first were under their share in all three runs. We think that a restart ends the chains of
reuse that hash to that backend, but did not test it.

## Options

| Option | Verdict |
| --- | --- |
| Put the SYN's sequence number into the table's index | It would remove the error. But a bucket would have a claimant for each of its 34 connections instead of 3 to 6 in all, and nobody could say where a 5-tuple goes |
| Have the checker pool by distinct 5-tuples | Sound, but it loosens the rule |
| Leave both | Chosen until 0.5.0. The error shrinks with the root of the number of distinct 5-tuples, so it needs a few thousand of them to carry a whole fleet's reconnects |

A large scenario of a model tester's then missed the promise on 0.5.0's defaults, by 10.1%.

## Passing SYNs on

Every balancer already gets each gate's count of finished handshakes. `ShareKeeper` compares those with the weights, over the last 2,500 connections a backend or so. While they differ by no more than chance explains
(five standard deviations) it does nothing. Otherwise, for the next five minutes, it marks a part of the SYNs of each gate that is ahead. The gate bounces a marked SYN unless it knows it, and the table's next choice answers.

| Choice | Why |
| --- | --- |
| The balancer does not simply skip the gate | Balancers' counts differ a little, so two could place copies of one SYN differently. Both copies reach the first choice, which [lets only one through](syn-copies.md) |
| The gate does not judge its own share | It does not know the others' counts, and the balancers do. No message had to change, and a gate of 0.5.0 bounces a marked SYN too |
| Finished handshakes, and not SYNs | A flood finishes none. It can only use up the 5,000 marks a second, or make the balancer shed SYNs, and either leaves the plain hash |
| Gates at their share pass on up to a sixth | A backend that is behind gains only what others pass on, and the failure that we saw was of one that was behind |
| One that is over 20% behind is ignored | It may be losing its SYNs, and would be sent ever more |

| Worst share error | 0.5.0 | Only first SYNs marked | Repeats marked too | As shipped |
| --- | --- | --- | --- | --- |
| `share-reuse.toml`, seeds 1, 2 and 3 | 4.6%, 6.4%, 6.4% | 7.1%, 4.4%, 3.6% | 1.9%, 2.2%, 4.3% | 4.2%, 2.7%, 5.9% |
| The three balancers' cores in those runs | 0.71 to 0.73 | | | 0.73 to 0.87 |
| `test_reused_ports_skew_shares.py`: 60 ports, 16 s | 15.0% | 6.2% | | 4.0% |

Three runs on a shared machine do not tell the last two columns apart, and the scenario's gain is small beside its noise: its deploy restarts each account, and a minute leaves little time to correct. We did not have the large scenario to run again.
In the unit test's model, pools of 2 to 300 backends with skews of ±15% end within 2.4% to 5.5%, where the hash alone gave 17% to 21%.

The first version did not mark a SYN that the balancer had just seen. But a reused port's first SYN only draws the old socket's challenge, and its repeat is the one that is answered.
It also took a fair hash for uneven at 2,000 connections a second a backend, because gates are polled at different times. Each count is now spread over the time since that gate's own last one.

Skews of over 20% below a share, or over about 50% above it, are still not made good. They take a few dozen 5-tuples for each backend.

## On starved cores

Three seeds at once on four cores starve every node. Before marking stopped while SYNs are shed, those runs broke 1,441 to 1,516 connections.
Afterwards they still seemed to do worse than 0.5.0's, but [that was noise](starved-gates.md). With equally starved gates, 2,111 connections broke with passing on, and 2,029 without.
