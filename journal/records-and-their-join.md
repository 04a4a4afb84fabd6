# The set is records whose fields keep their dates, and a merge is a join

[Format 1's merge](merging-histories.md) was the third, and still lost acknowledged changes: a drain that only [a returning gate](bugs/returning_gate_is_overruled.md) had, and the order of two lost histories.
Its dates were counters, which mean nothing across histories, so each recovery rewrote them. A rewritten date cannot be compared with a copy that turns up later. That is why the one attempt to let gates offer their sets
[revived a drain](bugs/offered_set_revives_a_drain.md).

## The rule

Each field has a value and the date of the request that set it (`fleet/records/schema.hpp`). A date is a hybrid clock's reading and the token of the store's founding, and never changes. A join takes each field from the side that dates it later.
A request is itself a few rows that are joined in, so there is one way to change anything. The join works on encoded fields, and so keeps those of a later release.

Everything else is a reading of the joined fields (`membership.cpp`), or a finding that a controller adds with a date of its own (`commit.cpp`).

| Question | Answer | What we had in mind first, and why not |
| --- | --- | --- |
| When is a removal over? | `ended` has a date, and counts if the member's presence is older | The id of the drain that ended. An imported entry that is removed has lost its drain's id, so its join with an older copy would bring it back |
| What does `apply` say of a member that it never heard of? | The pool's list has a date, and a member whose presence is older is left out | Letting that date stand for every listed member's, as format 1 did. Then a row means nothing without its copy, and a join must read the whole service |
| A drain turns up late. Was it called off, in a copy that is gone? | Nobody can know. `held` has a date, and an older drain or removal stops new connections and resets none. Asking again gives a later date | A flag, which each later request must remember to clear |
| Is a listener's address part of its key? | No. The service has the addresses, and a listener a protocol and a port | With it, a new address in one history and a new port in the other would not add up |
| When does a tombstone go? | When it is 30 days old and 16,384 are newer | By age alone, a clock that jumps a year erases them all, and every backup is refused. By number alone, a burst of blocks does |
| Whose settings hold after a second founding and a restore? | Those from `fleet.toml` have a date below every request's, and the earlier seeding wins | An ordinary date would overrule every setting in the backup |

## Offers

A node keeps each copy that its newest does not cover, on disk, and sends its head to the controllers until one does (`fleet/records/shelf.hpp`). After two tries it tells a balancer too, which does the same.
No node waits for another, and there is no state of "recovering". A gate fetches whenever the founding in a version is not that of its own copy, since only a fetch shows what the new store lacks.

A gate whose kept copy disputes its entry takes no new connections and closes none. A balancer acts on its newest copy alone. To act on the join would have been quicker by a second, but two balancers with one version could then build two tables.

The first draft missed a gate that only the lost history had added. Nobody polls it, so it never saw the new store. A balancer now answers such a gate's greeting with the newest head.

## One id for two gates

Uniqueness does not survive a join. We meant to give a member a set of ids, and to mark an id contested in the records. But the copy with the losing id is covered by date, so it would never be offered, and nothing would say when the contest was over.

It turned out that a gate never reads the id in a packet's label. So a member's place in a balancer's tables need not be the id that its gate stamps with. The join gives every member a place of its own.
A gate keeps its old id while it has connections or answers SYNs, and names that in its poll answers. A balancer marks such an id as contested, and places packets that carry it by lookup. The gate takes its new id at its next drain, and the mark goes.
The member's record [names that id too](bugs/kept_id_needs_the_gates_process.md), for when the gate's process is down. That also covers one backend with two ids, and needs no memory in any controller, which is what [blind_restore_changes_ids](bugs/blind_restore_changes_ids.md) lacked.

## What is left

- Two histories that never heard of each other are ordered by wall clocks.
- Until a lost member's gate returns, its phones' stamps [can still](bugs/lost_members_id_is_given_again.md) name another backend, which bounces them.
- A copy from after the horizon, of a history that parted before it, brings back a member whose tombstone is gone, [as a held drain](bugs/forgotten_removal_is_undone.md). Its row is the same whether we removed and forgot that member or never heard of its addition, so to drop it would lose an acknowledged change. Only unbounded tombstones could tell. It takes two stores that both ran on, apart, for 16,384 removals.
- A flow key for each address and protocol was defined, and later dropped: the address's name is hashed instead.

## The evidence

`tests/unit/fleet_records_test.cpp` has the join's three laws as properties, over rows that often share a date. Another says that no late copy ends a connection or leaves a member without an entry.
`fleet_histories_test.cpp` runs real gates and balancers through both cases above, and `tests/finds/store/test_one_id_for_two_gates.py` does so with real phones.
