# Balancers get deltas from controllers, and do not read etcd

## The problem

A change must reach every reachable balancer within 3 s, and within 300 ms at p99 when nothing fails. The first design had
each balancer read etcd. But a balancer that is cut off from the control plane must still learn of new backends from its peers,
and gates need the set too. So a signed delta over UDP had to exist anyway, and the question was whether to keep both paths.

## The experiment

`experiments/set_delivery.cpp`, which went with format 1 and is in 84cb4b77, makes 90 changes a second for 10 s against three real
controllers, with puppet balancers of each kind.

- **Push.** They greet the controllers ten times a second. The controller that commits sends each one the entries that
  changed since its last greeting. They verify the signature.
- **etcd.** They watch the same small records over TLS, and make a linearizable read twice a second, because a watch can go
  stale without a sign. They do not even decode the events, and the set has only 40 backends; both favour etcd.

Bytes are all that crossed loopback, less the 16,852 a change with no follower. CPU is for the three controllers and three
members together, over a whole run of about 15 s; with no follower it is 19.7 s. One run each, on a shared 32-core EPYC
virtual machine at a load average of 30 to 70.

| Followers | Way | Bytes a change and follower | From due to the last follower, p50 / p99 | CPU seconds |
| --- | --- | --- | --- | --- |
| 48 | push | 460 | 6.6 / 13.2 ms | 23.8 |
| 48 | etcd | 1,038 | 5.8 / 10.6 ms | 32.3 |
| 256 | push | 458 | 10.5 / 21.2 ms | 31.6 |
| 256 | etcd | 988 | 16.5 / 50.3 ms | 63.8 |

Reading the whole set on each change was not run: at 1,800 backends it is 45 KB a follower, about 100 times the push (calculated).

## What we chose

We had expected etcd to be clearly slower. At 48 balancers it is a little faster, and both are far inside the target, so speed
did not decide it. These did:

- One path, used all day, instead of two of which one runs only in a partition.
- No balancer holds a credential for etcd, and etcd's load does not grow with the fleet. At 256 followers its members used
  60 CPU-seconds against 17, and those are the cycles that keep its elections quiet.
- A balancer has no TLS or HTTP client, and nothing to time out.

A lost push costs one greeting, 100 ms, since any controller's answer shows the balancer that it is behind.

With real balancers the delivery is the small part. Their figures, in [measurements.md](measurements.md#the-control-plane), also
wait for the Maglev table to be rebuilt and for the next greeting to report it.

## Resting between builds

With 48 real balancers on one machine, p99 was 575 ms. Even the acknowledgement took 405 ms, which no balancer has a part in, so the
machine was short of CPU. At 90 changes a second each balancer built tables, and synced its set to disk, without a pause.

Those two threads now rest for three times as long as they worked, 60 ms at most. A lone change waits for nothing, and a drain does not wait
for the table. Three alternating runs of 12 s each, on an idle 32-core EPYC virtual machine:

| Backends | Balancers | p99 without rests | With |
| --- | --- | --- | --- |
| 1,800 | 48 | 325-597 ms | 206-261 ms |
| 1,800 | 16 | 136-176 ms | 181-186 ms |
| 1,800 | 4 | 123-130 ms | 171-175 ms |
| 10,000 | 4 | 198-218 ms | 266-272 ms |

It is a trade: about 50 ms more in a storm of changes where cores are spare, for 36% less CPU over all four runs. We took it because on a real
balancer that CPU is the packets'.
