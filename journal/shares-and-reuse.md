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
| Leave both | Chosen. The error shrinks with the root of the number of distinct 5-tuples, so it needs a few thousand of them to carry a whole fleet's reconnects |

A scenario with a high `vanish_share` and few phones can therefore still fail this rule by chance.
