# Every recovery founds a new cluster

This is how format 1 is stored. For format 2, see [disposable-etcd.md](disposable-etcd.md).

0.4.0 repaired etcd in place. After a reboot it started the two longest logs, after two lost disks it ran `--force-new-cluster`, and
every cluster had the same token. Six bugs came of that. Each had a patch of its own, and each patch needed another special case.

## The design

A member votes on its disk only if that is proven ([safe-rejoin.md](safe-rejoin.md)). Otherwise it rejoins a quorum of the others. If there
is none, the store's chain is read out of etcd's files and becomes the first record of a new cluster. That one path serves the first
start, a power cut, lost disks, damaged disks, and any state in which etcd finds no quorum for 6 s although enough members run.

- **Reading a disk** (`os/etcd_files.cpp`). The records are in bbolt's pages and in the write-ahead log's transactions, and each is checked against
  its successor's digest. The log's uncommitted tail counts, since a killed etcd has not written down its last commit.
- **The best disk** is the greatest by cluster, then the chain's length, then Raft's order of logs. Length can come before Raft's order because a record is only
  ever written on top of a committed one: a chain has at most one record in doubt. So a damaged disk needs no rule. It is just shorter.
- **Enough disks** are all of them, or a majority that are proven. A member gives up its seat only while all seats are filled, so
  every acknowledged change is on a majority of the controllers, even during a rejoin.
- **Agreeing.** Anyone may found; they take turns only to save time. A founder draws a *charter*: a generation above all in sight, a random token and the
  position of the chain. Another member follows only if, with its own etcd stopped, no disk in sight is ahead of that position. The new
  cluster has all the controllers as voters from the start, so it works only once a majority has left the old one for good. A founding that the old
  cluster overtakes is never followed, and needs no undoing. So there is no promise to store, as there would be in Paxos.
- **The cluster's name is a key in etcd**, written with the first record. It travels with the data, through a rejoin or a copy.
- **A controller uses only its own member**, and only once that has its first record. This removed the race with a half-founded cluster, and with it
  reading from another's damaged member, and `ready` on a controller whose member was dead.
- **Nothing is thrown away first.** A member saves its chain to a file before it clears its folder, and reports that until it has caught up.
- **Beside 0.4.0,** which takes part in no founding, a member that has the only data [founds alone](bugs/lost_disks_midway_through_upgrade.md). If 0.4.0 has it, the first to join [mends the log](bugs/old_last_disk_splits_store.md).
- **Members are compared.** Every read is checked against the head's digest, and every 5 s a member brackets the others' heads between two reads of its own.

## Epochs

A set that the recovered store has never seen may be on a silent balancer. Four ways to order it against later changes:

| Way | Why not |
| --- | --- |
| Refuse changes, or the restore, until every listed balancer answers | A site that lost its disks has often lost a balancer too. It also cannot tell that from a first start |
| A large step in the epoch | Two foundings that know nothing of each other take the same step |
| The date as the epoch | A wall clock would decide |
| **Open the epoch late, and remember that it was opened blind** | Ships |

The first record of a new cluster says that changes may be missing. If every listed balancer is heard and none is ahead, that is cleared, with a
new epoch if too few disks were whole. If one is silent, the store keeps the version that it was given, so a newer set still wins when it comes. The
first change opens an epoch. If a set with a yet higher version then turns up, the two are [merged](merging-histories.md), as a backup is.
The state is a log entry that belongs to no request, which 0.4.0 stores and never shows.

A power cut with every balancer heard keeps its epoch. The chain is then known to be whole, and `test_control_record.py` holds that one lost disk never shows in the log.

## What has no fix

- **A change that only lost disks and a silent balancer hold.** It survives if that balancer answers before the next change, or a backup has it. After that, the
  controllers either refuse all changes for as long as any balancer is down, or number new ones above a set that they have never seen. A change that reached
  no balancer, no backup and no surviving disk exists nowhere.
- **A folder cannot prove from inside that it was not rolled back.** The mark in `/run` covers a volume's snapshot. A machine resumed with its memory takes that along too.
  A copy of etcd's files written over them in place passes if it lacks only what came in the last 0.2 s before the member stopped.
- Between an overruled balancer's return and the controllers' answer, its peers may take its set for a moment. That needs an epoch that the store had missed.

## What it costs

A controller that is rejoining, which takes etcd about 5 s, answers 503 where it used to borrow another's member; clients go to the next. The reader
depends on etcd's file formats. After a power cut or lost disks, changes resumed within 6 s of the last start on a loaded machine. It is 6 s more if etcd must first be seen to fail.

## Wrong turns

- A whole record after a gap in the log looked like a snapshot's edge. It can also be a failed write by a controller that still has the last cluster's ledger.
- A mark from before a return to 0.4.0 made every member rejoin at the next upgrade. A newer seal for another member now voids it.
- The new `Position` silently collided with the gate's struct of that name.

## The evidence

`control_rejoin_test.cpp` goes through all 343 ways that three disks can stand. `test_control_faults.py` upgrades a live 0.4.0 cluster, cuts the power half way, and reads a chain from a database that came as a snapshot.
`test_control_recoveries.py` runs each documented recovery under writes, with crashes in the middle.
Seeds 1 to 39 of it acknowledged 9,742 changes and lost none; they ran on three successive builds, the last nine on the final one.
