# Moved SYNs stay on the packet path

## The problem

For 8 s after a change, a SYN whose place has moved is [offered to its former gates](../syn-copies.md). The control thread did that, and admitted 2,000 a second. The rest had to come twice.
A lost zone also shrank the Maglev table, which moved every slot. So a storm of real clients was treated as a flood.

## What changed

| Change | Why |
| --- | --- |
| XDP retraces a SYN, makes each offer and takes each bounce | Gates have their turns by id, and the bounce's label says whose turn it was. So no state is needed, and no budget |
| Former splits and tables lie in the shared tables | Only the control thread had them. A door remembers eight former pools, and a pool four former tables, for 8 MB more |
| The set keeps each pool's size | The change that would shrink a table writes down its size. Balancers of 0.6.1 would ignore that, so it begins when the upgrade is finished |
| A starved balancer's stopgap patches the live table | It had another size, so it moved every slot twice, and disagreed with the peers about all of them |
| A SYN's first wait for a lost gate is noted | Five gates that fell silent in turn, while routers moved flows, had cost some SYNs all of their tries. After 3.6 s the peers are asked instead |
| Questions about a lost gate's SYNs share datagrams | 10,000 datagrams a second were 104 SYNs with 96 balancers, and are now about 2,900 (calculated). A lone balancer asks nobody |
| A poll counts as lost only when its gate answers a later one | Dead gates had passed for congestion, and each halving of the SYNs takes 7 s to undo |
| SYNs are a flood only if under half of them open connections | A storm's SYNs are half of its packets, which was the only test |

The control thread still gets a SYN whose 5-tuple is claimed, or any SYN just after the balancer has started. If it has no time, the SYN goes without those offers, and is never dropped.

## Results

One balancer with XDP, on three cores that compilers also used. Each figure is one run.

| New clients that waited over 1 s | 0.6.1 | Now |
| --- | --- | --- |
| 6,000 a second; two backends of six lost; 150,000 fake SYNs and ACKs a second | 9,432 of 48,000 | 0 |
| 6,000 a second; 100 changes of weight a second, by up to 90% | 32,128 of 51,272 | 0 of 60,250 |

With 8,000 a second just after a removal that shrank the table, 40,183 packets were dropped for a budget. Now none is.

It also ended two known issues. A flood that repeats its SYNs no longer uses up the offers, and a paused balancer's XDP program no longer leaves bounces to queue.

## Options that lost

All on paper.

| Option | Verdict |
| --- | --- |
| Raise the budget | The thread also has the claims and the lookups, and a flood would take whatever it was given |
| Mark a new size slot by slot | A table that shrinks has up to five former gates for each slot, and the marks hold two |
| Size tables by all members, draining ones too | A forced removal still shrinks them |
| Have the former gate pass the SYN to the next | It saves a hop, but gates would have to trust and address each other |

## The verifiers

The retracing is four global functions, since the stack of one would not fit beside the program's. Three things passed on a new kernel and failed on an older one:

- Linux 6.1 refuses a loop whose step falls through into its head. The compiler makes one when it tests the counter early, so `advance` hides the counter.
- Linux 6.1 forgets the bounds of an index that is spilled before it is compared. So the filter is read in a function of its own.
- Linux 6.12 lost the bounds of a 32-bit argument that was widened before its check. The buffer's number is now part of the slot's.

## What is left

- A weight that once needed the largest table keeps it for good, and each change then takes about 0.1 s to build.
- A slot remembers two former gates. At 100 changes a second that is far less than 8 s.
