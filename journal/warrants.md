# One warrant for all closing

## The problem

A gate ends connections only on a quorum's [fresh word](fresh-word.md), which lasts 3 s. So a request that calls the closing off must not be answered while an older word can act.
Three places each had their own idea of that: the notary, the watch of the gates, and a list of operations. Spreads, services and restores were added to the first and not to the others.
Model testers found resets after two kinds of acknowledged request, and reading found a third.

## The design

`Warrant` (`src/control/drain/permit_scope.hpp`) is what one set lets one gate close. The notary signs only what it allows. `GateWatch` compares each version's warrant with the last, and notes when it narrows.
An answer waits until each gate concerned has applied that version, or 3 s have passed. A new way of ending connections must be put in the warrant to work at all, and then gets its wait for nothing.

| Which gates an answer waits for | Verdict |
| --- | --- |
| A longer list of operations | It is the mistake that caused the bugs |
| Every gate whose warrant has lately narrowed | An urgent block would wait 3 s behind another team's `undrain` |
| Only those that this change narrowed | A repeat narrows nothing, and would be answered before the first request |
| Those, and those that the request names | Chosen. To name a service is to name every gate |

A controller that skips a version cannot know what it held, so it assumes the worst, but only for the gates that a request names. Otherwise each restore into a new store would wait for every dead gate.

## After a service has gone

A gate can [miss all of a service's closing](bugs/gate_misses_a_services_closing.md).

| Option | Verdict |
| --- | --- |
| Stay in `closing` until every gate has confirmed | One dead host would keep the address and port from any other service |
| Reset whatever is at an address and port that no service has | It needs no order, and would hit an address that was changed by mistake |
| One word for all the removed services, as for the closing ones | Each later removal would void it, and make every answer wait for dead gates |
| One word for each former address and port, until another service takes it | Chosen |

## The last instant

A gate looks at the clock and then makes one system call to close a batch. If it is paused between the two, it would close that batch however late it woke.
We first took that for unavoidable, short of closing sockets from a BPF iterator. But a thread handles its signals before it runs again. So a timer is set for the word's end, and its signal empties the request (`src/os/sockets/fuse.hpp`).
A call that has entered the kernel in time still finishes its batch.
