# Each backend and setting is as it was last asked to be

This is format 1's merge, which a fleet runs until `hover upgrade finish`. [Records and their join](records-and-their-join.md) replaced it.

After a loss of the store, its history can meet another: a backup's, or that of a balancer or a gate that was out of reach. Each may have
acknowledged changes that the other lacks. Two earlier merges worked out where the histories had parted, first from the entries and then from the log.
Testers broke each three times or more, since a recovery from a balancer has no log, and the log does not say what a request merely confirmed.

## The rule

The signed set carries a *date* for everything that a request can name, and the later date wins (`control/merge.cpp`). A merge keeps the dates, so restores can come in any order and be repeated.

- **A date is a counter.** A backend's is its `changed_at`. Stamps, each address, each port, the deadline, the MTU and the last `apply` have a note each (`control/dates.cpp`), which older releases store and pass on like the settings' own.
- **A backend has three parts:** its place in the set, its drain and its weight. A request dates those that it names or alters, and the end of a removal dates none. After a loss, a part that nobody has asked for since keeps its old date in a note (`control/parts.cpp`).
- **An `apply` dates the place and weight of every backend,** even one that it leaves out and has never heard of. It dates a drain only where it gives a state, or begins or ends one.
- **A request that finds things as it asks is dated too,** once after each loss or power cut, since every disk and balancer may be equally old.
- **An epoch that follows a loss skips a million counters,** so its dates are above all that the lost store gave out.
- **A store that began from too little moves its own dates.** One that was founded afresh counts from 1. What it has been asked since its last loss is later than anything that it has not seen, so those dates are moved above the other side's, in their order (`control/footing.cpp`). A founding leaves a random number in the set, so the old fleet's set never passes for the store's own future.
- **The newer set gives the ids,** and its members are drained, never dropped. Phones carry ids, so the other's backends [keep theirs where they can](bugs/merge_changes_an_id.md). The guard on unequal weights does not apply: the next `add` or `weight` reports it.

What 0.4.0 changed is dated by the `changed_at` of the notes that spell it. For stamps the log gives the date, or else the last change of any setting.

| Option | Why not |
| --- | --- |
| Dates in the log, or beside the set in etcd | They are lost just when they are needed |
| The time of day as the date | A wall clock would decide |
| A vector clock | It tells that two requests are concurrent, which here they always are, and not which came last |
| Refusing a doubtful restore | A balancer's return cannot be refused |

## Gates

A gate follows no set that looks older than its own. A controller that finds a gate behind or ahead twice asks for its set, at most once a second in all, and merges a newer one ([gate_keeps_abandoned_set](bugs/gate_keeps_abandoned_set.md)).

## What it costs

The founding takes an id, and so does each dated setting: six, and up to 64 for ports. A set with no free id goes without, and is dated as 0.4.0's is. The first `apply`, or the first request that names a setting, makes a version even if it alters nothing, and the log shows it.

## What is left

- **Parts have 4,096 notes at most,** and none in a full set. A `drain` or `weight` takes two, so when over 2,000 backends get one between a loss and the restore, the rest have one date for all their parts.
- **An `apply` that brings a backend in makes it active,** which counts as a request. So it ends the drain of a backend that the recovered set had never had.
- **Two lost histories that never heard of each other** are ordered by their counters, which may be wrong. That takes a second loss of the store, after a founding or a recovery that had missed the last epoch, or after a recovery under 0.4.0, which skips no counters. Only a clock could order them.
- **A store that may be old cannot always tell its own future from another history.** It takes the other for its future unless that lacks something which the store has, or has given one of its counters to another request. A founding's note settles that, but for a founding by an older release.
- **A union that does not fit** in the set, or has over 16 ports, refuses a restore. From a balancer, the rest is left out and the log says so.

## The evidence

`tests/unit/control_merge_test.cpp` runs requests, losses, power cuts and restores in random order against a model that knows the true time of each. It also founds the fleet again, and boots it from old disks. It keeps to the histories that the rule can order, so it tries none of the points above.
`RECORD_RECOVERIES=1` does the like with real controllers ([record-recoveries.md](record-recoveries.md)).
