# Every request is a dated edit, even one that alters nothing

[Format 1](merging-histories.md) dated a request that found things as it asked only if the store suspected a loss. But a store cannot always know: every disk and balancer may be equally old.
Each guess about when to suspect one was broken by a tester ([old_disks_undo_requests](bugs/old_disks_undo_requests.md), [undrain_after_old_disks](bugs/undrain_after_old_disks.md)).
In format 2 a request writes every field that it names, with a new date (`control/changes/edit.cpp`). The controllers keep no footing, doubt or blindness, and never wait for a silent balancer.

## What it costs

A repeat now makes a version and a line of the log. Hiding the line was considered, but the checkers, and any auditor, need each version to be in the log. No gate fetches a repeat that names only backends.

These are the times to rule on a request that alters nothing and to apply its commit, on one busy core, without the store's disks (`experiments/dated_requests.cpp`).

| Services x members | One `weight` | An `apply` of one service's whole list |
| --- | --- | --- |
| 1 x 20 | 0.03 ms, 165 bytes | 0.3 ms, 2 KB |
| 1,000 x 20 | 0.03 ms, 168 bytes | 0.2 ms, 2 KB |
| 1 x 1,800 | 0.10 ms, 165 bytes | 21 ms, 184 KB |
| 1 x 16,000 | 2.1 ms, 165 bytes | 260 ms, 1.6 MB |

Other services cost nothing. The request's own service costs a pass over its flat view, because the guards on capacity and weights read that. Running totals would avoid the pass, and were not worth their upkeep at 0.1 ms for Kestrel.

## One set of rules for two formats

An upgraded fleet runs format 1 until it finishes. We could have kept the old edit of the flat set, and derived the dates from its result. That is how format 1 did it, and a difference does not show what a request merely confirmed.
So the edit was written anew on records, and the two formats share the guards, the log and the queue (`guards`, `request_log`, `keeper`). A test gives 10,000 random requests to both and compares the answers.
It found one difference, which stays: a port that is removed twice is now the last to lose its place.

`hover upgrade finish` commits a last record to format 1's chain, under a format number that 0.5.0 refuses. Each controller imports the chain when it reads that record, and all get the same bytes. So the command has one atomic step, and can be killed anywhere.

## Which drains are held

| The drain comes from | Held? | Why |
| --- | --- | --- |
| The controllers' own disks | No | It is the store |
| The newest balancer's copy, to an empty store, with every listed balancer heard | No | Otherwise each total loss in a deploy would stop every deadline |
| The same, with a balancer silent | Yes | That one may have the undrain |
| A backup, even to an empty store | Yes | It may be days old, and the backend long since back in service |
| Any later copy | Yes | The store never saw it |

Asking again starts a new deadline. To keep the old one would reset every connection the moment that a routine deploy drained that backend.
A drain's serial has ten random bits above its counter, since nodes time a drain by its serial and two histories reuse counters. Format 1 skipped a million counters instead.

## A request that outlives its sender

A command that is killed leaves its request good for the rest of its patience. It now sends the last date that it read, and gets 412 if it would alter a record that was dated since. A live command reads again and retries.
A fence on the whole version would starve commands in a busy fleet. One on every record that the request names would starve an `apply`. So only the backends that it would alter count.

## The evidence

`tests/unit/control_histories_test.cpp` founds the fleet again, and brings the store back from any copy of any earlier history, any number of times, with or without a log or a new epoch. Those are the histories that format 1's model left out.
With clocks that err by less than the time between requests, the last request must win. With clocks that are wrong by up to 20 years, the winner must be one that no other request had heard of.
In both, the order of restores must not matter, and no join may drop a member, give an id twice or start a drain that can reset. It runs 1,500 histories of 80 steps.

The simulation found one fault that the model cannot see: a read was answered by a commit that had begun before it.

## What is left

A union of over 16,384 members or 16 ports refuses a restore. From a node, the rest is left out of the view and the log says so.
