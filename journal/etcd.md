# Why etcd, and how the controller uses it

This is how format 1 is stored. For format 2, see [disposable-etcd.md](disposable-etcd.md).

## The problem

An acknowledged change must survive crashes of the control plane. The data is small (10,000 backends are 250 KB) and
the rate is low (90 changes a second at most), so the store needs one operation: a durable, linearizable compare-and-swap.

## The options

| Option | Why not |
| --- | --- |
| Our own Raft | Elections, snapshots and membership are where the bugs live, and none of it is what Windhover is for |
| One SQL server and a standby | Failover needs a third party to decide it, which is the same problem again |
| The balancers as the only copy | They are the nodes that we patch weekly and cut off in tests |
| **etcd** | Debian ships it, operators know it, and it has transactions and learners |

Only etcd was built. It costs a second process, and it has one fault that matters to us: [safe-rejoin.md](safe-rejoin.md).

We use its JSON gateway, not gRPC. In a probe made before the controller, a compare-and-swap took 1.3 ms through the gateway
and 1.2 ms through gRPC, which needed 27,000 generated lines. The gateway reuses the HTTP client that the CLI has anyway.

## One operation

The store is a chain of records and a head. The only call is: *if the head is H, append this record; otherwise give me
the records after H.* With no record it is a linearizable read. So a lost race returns exactly what the loser must learn
before it tries again, and the in-memory twin for tests is twenty lines.

- **A key for each backend** was the obvious layout. But a transaction takes 128 operations by default, and an `apply` may
  touch 10,000 backends.
- **The whole set in one key** would write 250 KB for each change, 22 MB/s at 90 a second (calculated).
- **A chain** writes under 200 bytes a change. After 2,048 records or 2 MB, the next record is *whole*: it holds everything,
  and the same transaction deletes those before it. A snapshot, a backup and a restore are all that one kind of record.
  The controller then compacts etcd's history, so the store is bounded by bytes written and not by a timer.

**No watch.** The same probe found a member that was cut off one way still serving a watch 11 s later, stale and with
progress notifications. Only a linearizable read exposed it. Since we need that read every 250 ms anyway, and controllers
tell each other of commits over UDP, a watch would add only code.

## Unknown outcomes

A write sent just after the leader dies hangs for 6 s, though a new leader exists within one. So a call gets 500 ms and then
moves to the next member, and its outcome is unknown. Two things make that safe.

1. A late write names the head that it expected, so it cannot land after any other.
2. Each request has an id, which is committed with it. A retry that finds its id returns the first answer.

Our first sketch recorded only the requests that altered the set. That is not enough: drain a draining backend (nothing to
write), undrain it, and then a delayed copy of the drain arrives at another controller. The same goes for a request that was
refused and would now succeed. So both are committed too (`DelayedRetryDoesNotUndoALaterChange`).

The memory of ids is finite: 10,000 requests, or 111 s at the peak rate. A controller that was paused for an hour could wake
with an older request in its socket. So the HTTP server drops a request that took over 30 s to arrive by its own monotonic
clock, and the controller gives up on one after 3 s.

## What we measured

On a shared 32-core EPYC virtual machine, with `experiments/control_speed.py`.

- One client that waits for each answer cannot keep up 90 changes a second when the machine is loaded: at a load average
  near 90 its backlog grew to 11 s. Whatever arrives during a commit shares the next, so 30 clients on the same schedule are
  the fair test; their figures are in [measurements.md](measurements.md#the-control-plane).
- The three members used 15-19 CPU-seconds for 720 changes, and the profile was mostly thread wake-ups. With
  `GOMAXPROCS=2` they used 12-16, in two interleaved pairs. We had expected TLS or JSON to be the cost.
- With a full log of 16 differences an entry, a whole record was 2.6 MB and the slowest of ten `apply` requests took 1.08 s.
  We cut entries to 8 differences (1.8 MB), gave a call 500 ms more for each megabyte, and left libsodium's constant-time
  base64 for OpenSSL's (19 ms against 5 ms to encode and decode 2 MB).
