# etcd only puts changes in order

## The problem

In 0.5.0 the store's only durable copy was etcd's. So a recovery parsed bbolt's pages and the write-ahead log, ranked disks by Raft's order, and
otherwise took a member through removal, learner and promotion ([refounding.md](refounding.md)). That was 1,483 lines, and the simulation ran none of them. Three faults came from etcd's own rules:

- A host with etcd 3.4 could never join a cluster of 3.5, since a cluster's version only rises.
- etcd 3.5.16 does not store a learner's promotion, and 3.6 refuses to start with two stored learners. Every reboot promoted one.
- Upstream's 3.4 exits on arm64 without `ETCD_UNSUPPORTED_ARCH`, which the controller did not pass.

## The design

Each controller keeps its own file, `copy`: a snapshot, and then one entry for each change. `control/store/` decides everything, and `replica_host.cpp` does the input and output.

**A commit.** The writer appends a record in etcd, by compare-and-swap. It syncs the record to its copy, and meanwhile asks the others for their reports. The question tells them to read etcd,
and they answer once they have synced. A record is committed when a majority hold it. Only then is it applied, signed for the fleet, or built on, so a copy has at most one record in doubt.

**A read** asks a majority for their term and their last record, and waits until it has committed that far.

Neither trusts etcd. Each record names the one before it, and a controller takes one record for each place in the chain. So an etcd that forgets or garbles records
cannot get two histories onto a majority. etcd therefore runs with `--unsafe-no-fsync`, and its files are never read after a reboot.

**A recovery** is the same for a first start, a reboot, lost disks, a new address and a broken etcd.

1. A controller that is in no working cluster draws a *charter*: a new term, and the controllers that it hears. It needs all of them, or a majority whose copies are *sure*.
2. Each of those syncs the charter, and from then on takes no record of an earlier term. That is the fence.
3. Each starts an empty etcd, fetches the copies that its own does not cover, and proposes their join as the first record. The first proposal wins.

A copy is sure if this boot wrote it and it reaches a mark in `/run`. Any other becomes sure only by taking a new term's first record.
A charter names each member's *run*, a number drawn at its start. Otherwise a controller that lost its disk could re-enter a term that it had left, and make a majority with a member that was cut off there.

**Time.** Reports carry each controller's clock, and a date starts from their median. Of two it takes the earlier: a date in the past is raised to the highest seen, but one in the future stays for good. A clock from before 2026 is passed over ([record-recoveries.md](record-recoveries.md)).

**The handover** (`upgrade/handover.cpp`). `hover upgrade finish` commits a closing record in format 1, which 0.5.0 cannot read. A controller that reads it imports its disk, and is sure.
One that only hears of format 2 from a peer imports its disk too, but is not sure. The usual recovery does the rest. The closed chain stays in the folder, so 0.5.0 can found nothing there.
An empty disk starts in format 2, and falls back while it has no data and a peer or the fleet is in format 1.

## The options for a controller that returns

| Way | Cases | Price |
| --- | --- | --- |
| Rejoin as a learner, and found anew only without a quorum (0.5.0) | resume, rejoin, found, follow | No pause. Keeps the first two faults above |
| Found anew at every start | found, follow | Every restart pauses changes. A controller that crashes in a loop pauses them in a loop, and forgets its back-off each time. Not built |
| Use the others' etcd, and found anew only when it stops | found, follow | No pause at the return, but three ready controllers could have no member to spare. Not built |
| **Resume if the copy is sure, and otherwise found anew** | resume, found, follow | A pause at each reboot. Resuming costs three lines, since a wrong guess about etcd's files is safe |

## What it costs

`experiments/control_speed.py pauses 1800` and `rate 1800`: three controllers and the client on four cores of a shared machine, once each. One follower returns six times with each disk, while a client writes through the leader.

| | 0.5.0 | Now |
| --- | --- | --- |
| A change's longest wait at a restart, median / most | 0.02 / 0.11 s | 0.03 / 0.04 s |
| At a reboot | 0.02 / 0.03 s | 0.40 / 0.83 s |
| With an empty disk | 0.02 / 0.04 s | 0.73 / 0.87 s |
| Until a rebooted controller is ready | 1.04 / 2.05 s | 0.73 / 0.88 s |
| 100 changes a second through all three, p50 / p99 | 13 / 38 ms | 21 / 45 ms |
| One client, p50 | 3.9 ms | 7.3 ms |
| Changes a second from 24 clients | 870 | 711 |

With 10,000 backends the longest pause was 1.23 s, and 24 clients made 451 changes a second.
Losing etcd's leader costs what it did: with 3 backends, `failover` gave a median of 1.13 s and at most 2.96 s, against 1.23 and 2.81 s.

A change may wait 3 s, so the pause fails none. A read waits 0.5 s, and may come back marked stale.

The first version paused for up to 2.3 s. A new member of etcd asks each peer for its list of members before it serves its own, so members that start in the same instant wait a second for each other.
Starting them 80 ms apart was the whole fix.

The aim was 1,400 lines for this and the join together, and it was missed by far. These are whole files outside `upgrade/`, with comments and blank lines.

| | 0.5.0 | Now | Files now |
| --- | --- | --- | --- |
| Managing etcd | 1,483 | 1,834 | `control/store/`, `replica_host`, `store_host`, `etcd_program`, `os/etcd_*`, `os/store_folder` |
| etcd's client and the committer, which the aim left out | 598 | in the row above | |
| Merging | 1,321 | 799 | `records/{commit,tombstones,date,row}`, `control/{draft,record_keeper}` |
| All | 3,402 | 2,633 | |

The controllers now replicate the store themselves, and that takes the room that parsing etcd's files gave up.

## Wrong turns

- **Signing the copy with the set's key.** A controller that slept through a rotation could not have read its own disk, nor could all three after a power cut in the middle of one.
  Entries and etcd's records carry a MAC instead, under a key derived from the flow key, which never rotates. It refuses damage and another fleet's folder. It is no defence against someone who can write to the disk.
- **Joining every copy whole.** A controller can hold a record that never reached a majority. If the others recover without it and it returns next week, the join would carry out a request that had failed.
  So terms share a *line* for as long as every recovery was made from a sure majority, and a record that a later term of its line left out is dropped. Across lines it is kept, since it may have been acknowledged.
- **Waiting for every member's copy.** One member with a full disk would then stop all founding. The first record is made from enough copies and names them, and a member that it leaves out founds again.
- **Calling a controller ready whenever a majority confirms its reads.** If etcd gives one controller a record and then forgets it, that controller can read, but never write again.
- **Answering waiting reads when the controller's own change commits.** The peer's word for that change may be older than the read. Seed 2267 of the simulation had a gate close a connection on the word of a controller that had heard nobody for 4 s.
- **Loading the disk's copy into the controller at its start.** It then answered, marked stale, from a disk of any age.
- Two failures of the random test looked like wedged recoveries. Both were the rig's: it lost a question without reporting a failure.

## From three controllers to one

The two that were dropped were still a majority of the old list, and took changes for as long as they ran. In a trial they were stopped just after one, and it was lost.

| Option | Verdict |
| --- | --- |
| Tell the operator to stop them first, and to restore a backup | What the manual said. A warning is no fix |
| The one that stays waits until they have stopped | Not built. It ends the split, but still lacks what they took while it restarted |
| A controller that sees itself left out of a peer's list makes its copy unsure, and hands it over | Chosen (`store/leavers.hpp`). An unsure pair needs the third, so the fence outlasts their restarts and needs no new field |

The price is that one controller with a mistaken list stops changes on the other two. When its list is put back, the three join their copies and nothing is lost.
A model tester found that the first version waited for ever for leavers that were down. A failed question arrives as an empty report, which the unit tests' rig never sends.

## etcd's versions

The tests of disks, power cuts and the handover ran on Debian 12's 3.4.23 and Debian 13's 3.5.16. So did a roll of all three members under writes, from 3.4 to 3.5, back again, and back onto empty disks.
3.4.16, from conda-forge, ran in one such roll. **3.6 and 3.7 were only read**, at the tags v3.6.5 and v3.7.0.

- Both still have `--unsafe-no-fsync`, `--snapshot-count` and the flags for logging and elections. 3.6 judges a comparison over an empty range as 3.4 does, which the append relies on.
- A new cluster takes its lowest member's version, or 3.0 while one is unknown. So a host with 3.4 now founds a cluster of 3.4 with two of 3.5.
- No member is ever added or promoted, so no learner is stored.
- **3.4 and 3.6 cannot be mixed.** 3.6 announces itself by a kind of request on which 3.4 panics. 3.5 still uses the old kind. The controller logs etcd's version at each start and exit.
- 3.4 checks the architecture before it reads its flags, so `etcd --version` needs the variable too. Later versions only warn of it. arm64 was not run.

## What is left

- If two controllers cannot reach each other and both reach the third, one of them may stay out of the quorum until they can ([why](bugs/broken_etcd_pauses_the_others.md)).
- If the list shrinks to one controller while it is cut off from the other two, they take changes until they hear it. It cannot tell them from dead ones, and the new list is the operator's word that they are.
- If two controllers start afresh without the third, and the clock that counts is behind, their first changes lose to the old store's when that returns. Restoring a backup first avoids it.
- A machine that is resumed from a snapshot of its memory takes its mark along, and passes for sure.
- With commits and reads decided by the controllers themselves, etcd only settles races between writers. A term's founder could do that, at the price of a recovery for every lost leader.
