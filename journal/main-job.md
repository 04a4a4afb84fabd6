# The main job and the target

**Keep every phone's connection on its backend, and let new phones connect, while backends deploy, balancers fail and
floods arrive.** Every other entry in this journal is a choice made for that job.

## Who it is for

We design for one made-up customer, so that each trade-off can be settled with a number. Kestrel Relay runs a messaging
service at one public address. Its backends are deployed all day and its balancers are patched every week.

| | Kestrel today | The design must reach |
| --- | --- | --- |
| Open TCP connections | 9 M | 100 M, and 1 M on a single backend |
| Balancers | 48 | 256 |
| Backends | 1,800 | 10,000 |
| Packets a second at peak | 6 M | 60 M |

The target is the left column run for real, with phones that stay silent for 30 minutes and storms of 150,000 new
connections a second. These are goals. What has been measured is in the docs.

## What follows from those numbers

All figures in this section are calculated from the table.

- **Connections are long and quiet.** One sends a packet every 1.5 s on average, and some send nothing for half an hour.
  So no timer can tell a dead connection from a live one, and no scheme may depend on a change being recent.
- **A reset costs far more than a wait.** TCP repairs a lost packet by itself. A reset puts a user offline, and many at
  once make a storm. So when a node is unsure, it drops the packet or asks. It never guesses.
- **A balancer is lightly loaded but holds a lot.** It carries 125,000 packets a second for 187,500 connections. The
  hard part is what it knows, so correctness came first and speed second.
- **Change is the normal state.** Draining 5% of the backends a minute, with a 10-minute deadline, keeps half of them
  draining. Something changes every few seconds, and the nodes never all hear of it at the same moment.

## The three failures that need scale to appear

| Failure | Why a small test misses it | Our answer |
| --- | --- | --- |
| A balancer dies, and at least its 187,500 connections land on nodes that have never seen them | With unchanged backends the hash gives the same answer everywhere | A stamp in the packet, or else a [lookup by claims](lookup-by-claims.md) |
| Balancers hold different table versions during a deploy | The window is short, and few connections open in it | The table places only SYNs, and the gate checks whatever it is sent |
| A flood of 2 M SYNs pushes real connections out of the tracking table | It takes more flows than the table has room for | Only a gate's word makes a lasting entry, and a lost entry costs one lookup |

## The one idea

Given any packet, each balancer should choose the backend that all the others would, unaided, even as the backends
change. A shared Maglev table does that for a SYN. It cannot do it for an old connection: in our simulated deploy the
table is wrong for up to 78% of them. Stamps restore the idea for packets that carry a TCP timestamp, and the lookup
keeps the rest safe.

## How we know that the job is done

The lab judges [the five promises](../docs/guarantees.md) with the kernel's TCP at both ends, from what phones and servers saw. It does not read the product's
counters, since a balancer that misroutes a packet does not know that it did.

## The baseline

Commit 22dce7f is the first version that carried real connections through a balancer crash and a backend change, with lookups and sockets but neither stamps nor XDP. On `balancer-loss` it held 200,000
connections at 99,906 packets/s with none broken, and the 38,217 that moved waited 671 ms at p99.9. It made 464,013 lookups for 251,284 calls, one at each handshake and each move. Stamps set out to remove those.

## What we left out

UDP and QUIC services, TLS termination, routing by request and balancing by measured load. None helps with the main job.

## Against the first working version

`experiments/main-job.toml` was played by 22dce7f and by 67b801e5 in turn, on a quiet machine of 32 cores. Each used its own lab and defaults. No connection broke in any run.

| Run | 22dce7f | 67b801e5 |
| --- | --- | --- |
| Added wait at p99.9, ms | 893, 934, 1,032 | 12.3, 12.7, 12.2 |
| The longest, ms | 3,207, 3,058, 3,907 | 19, 119, 18 |
| The median, ms | 4.3, 5.6, 6.5 | 7.0, 7.0, 7.0 |
| CPU seconds of the whole machine, lab included | 837, 839, 837 | 591, 619, 580 |

The median is worse because today's lab batches its work at this rate. Part of the saving in CPU is the lab's too.
