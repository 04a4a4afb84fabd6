# Deleting format 1

## The problem

0.6.1 could still run a fleet in 0.5.0's format. That took 4,873 lines in five folders, a second implementation of the store and of the set's exchange, and an untagged dialect of every message.
Worse, the unit tests' rigs made their sets in format 1, so they tested code that no new fleet ran.

## What is left

`src` lost 3,981 lines. The `format_1` folders only read.

| Stored in format 1 | Opens by |
| --- | --- |
| A controller's state folder | An import at its first start. It saves the chain, moves etcd's files aside, and writes a pending copy. The usual recovery then joins the three disks |
| A backup | The same import, in `hover restore` |
| A balancer's or gate's file | An import into unsigned records. The node acts on them and keeps the file as it was, until it has fetched a signed copy |

The package refuses a running node whose files are in format 1, and names the step. `hover upgrade finish` now commits one field, the level.

**One ability went.** A node could hand a set of format 1 to controllers that had lost theirs. That needs the old exchange, since the signature covers the old form. Now such controllers see that
they are behind, take no changes, and wait for a backup. A live fleet cannot get there, because it must finish its upgrade under 0.6.1.

## What had to stay

- **Message type 3.** It asked for a set of format 1, but 0.6.1's gates also use it in format 2 to ask for news. It is now `NewsRequest`, with the same bytes.
- **Even nonces.** 0.6.1 takes an odd one for 0.5.0's.
- **0.6.1's first message to a stranger is untagged.** A real node answers with a `Hello`, and needs no decoder. But the lab's routers never answer, so no 0.6.1 balancer joined their ECMP. We found that only when `hover-lab up` hung. The lab now reads those two bytes.

## What porting the tests showed

We expected many failures from about 330 tests that had never run on format 2. Nine failed.

| Tests | Why | Now |
| --- | --- | --- |
| Four of the controllers | They counted format 1's versions and ids: there a repeated request made no version, and a note took id 0 | They check the values, and not the counters |
| One of the store's size | etcd is now trimmed by bytes, not by records | It checks bytes |
| One of a blind restore | Format 1 gave a gate the backup's id. Format 2 leaves the gate its own | Deleted |
| Three cases of a reboot that loses every record | The fleet had no heirs in format 1. With them the client is told, so a known issue seemed fixed | The heirs lose their copies too, which is what the known issue says |

**One loss was real.** 0.4.0 skipped no counters after a recovery. Format 1's own restore knew which requests came after that, but the import went by bare counters. So a backup from before the recovery undid a later setting.
The import of a state folder now adds the million that 0.5.0 would have skipped. We did not do the same for backups: a store that 0.6.1 has imported has the bare counters, and an old backup would then overrule it.
The price is that such a store's requests beat even a later backup's, if its disk is an old one.

**One check had been empty.** The simulation must catch a controller that is cut off and is told that nothing has changed. It did so in 3 seeds of 300, all of them in format 1, and in none of 2,000 once those were gone.
In format 2 the sabotage did nothing. The cut left the controllers a true quorum, and a replayed answer came 3 s late, when its permit had already lapsed. With the controllers cut from each other and prompt replays, 90 seeds of 300 catch it.
With the same cuts and late replays none closes a connection early, so the cuts alone do not set the checker off.

## Traps

- Our first golden state folders held the wrong store. We killed etcd just after the transaction, which was then only in its log, and the reader rightly ignores a write that does not follow the chain.
- We first set the level where the first settings are seeded. A fleet whose `fleet.toml` has no service is never seeded, and would have stayed at 0.6.1's level. It is set at the founding.
- **Open:** controllers that are founded again with `--bootstrap` while no balancer can be heard take the fleet for a new one. If it was in the middle of an upgrade, that finishes the upgrade.

## A second reading of the tests

A model that wrote none of these changes read them. The ported tests are as strict, and several are stricter, but for four things. The first two have since been mended.

- `restart_on` runs for 3 s before it returns. So the tests that wrote at once after a restart on old or empty disks, such as `StoreThatWentBackIsRepairedFromTheFleetBeforeAnyWrite`, no longer race that write with the repair.
- Only a backup of a later format is now shown to be refused. No test shows that a controller refuses such a store and leaves it unchanged.
- The large database's log was compared whole, and now only by its first 41 operations.
- 10,000 random requests were compared with format 1's answers. That twin has gone, and nothing replaces it.

The deleted tests of the set's exchange have twins in `fleet_copy_exchange_test.cpp`. The lab's pooled rules for shares, paced drains and reconnects judge as they did.
