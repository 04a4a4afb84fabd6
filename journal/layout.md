# A layout by subject, and plain names

## The problem

0.6.1 had 67,000 lines in folders of up to 91 files, under names such as testator, doorman and obituary. Eight lines of work were about to change it at
once. Nothing showed which files made up one subject, so nobody could own one.

## What we did

The layers were sound, so they stay. Each got subfolders, and a subject has the same name in every layer: `ls -d src/*/claims` shows all of the claims.
A script moved 480 files. A second renamed identifiers, comments and file names, and left string literals alone, since those hold the names that users see.
Before it ran, it listed each new name that already existed. There were four, and only one met its old name in a file.

| Was | Is |
| --- | --- |
| phone | client |
| will, bequest, testator | connection list, list entry, list sender |
| obituary, clearance | death notice, reset check |
| notary, warrant, word seeker | permit signer, permit scope, permit seeker |
| census, sighting, grave | socket dump, socket entry, closed record |
| errand | slow task |
| doorman, turnstile | limit setter, connection limit |
| rota, hearsay, referee | poll schedule, gossip, reference gate |
| wiring, mender, upkeep | host setup, repair thread, host repair |
| leveller, weigher, soundings | load weighting, weight signer, readiness probes |
| charter, holdings, recollection | term record, saved state, saved observations |
| reminders, waiting room | SYN-ACK retries, retry queue |

Older entries of this journal use the old words.

## What a script could not do

- **Door.** "Listener" was the plan. But 71 files already used that for a service's port or for the kernel's listening socket, and 17 used both words. A door is a listener in one family, so one word for both would lose a distinction that the code needs.
- **Referee** did not become "witness", which now names the command that reads a host's power state.
- **Words that are also English,** such as word, offer, life and seal, need a reader.
- It made one mistake that compiled: the lab's own `Holdings`, which are a process's memory and descriptors, became `SavedState`. They are now `Resources`.

## The shared types

| Type | Choice | Why |
| --- | --- | --- |
| The protocol of a flow | Part of `Flow::called` | A field would take `Flow` from 24 bytes to 32. It lies in pinned maps that outlive an upgrade, and on BPF's stack, which is full on Linux 6.12 |
| What a fleet may use | A level in the fleet's record | 0.6.1 keeps and passes on fields that it does not know, so either release can hold the set |
| A pool's table size | A field of the pool's record | The same |
| A proved role in `Received` | Not added | Nothing proves one yet, and a field that is never set misleads |

## The protocol's times

`src/fleet/base/times.hpp` has the times on which two roles must agree, with assertions between them. Before, "an hour" stood in four files, each with a comment
that pointed at another. A time that matters to one part of one node stays beside its code: a header with all 328 would rebuild the whole tree for each edit, and say nothing more.

## What a build costs

A full build takes 50 minutes of CPU, of which the unit tests take over a third. With nine people on 32 cores that was the bottleneck, and any edit of a header in `packet` or `fleet/messages` costs all of it.
One unit test took 20.6 s at `-O2`. A precompiled header of the standard library, Abseil and GoogleTest gave 20.4 s, and `-O0` 13.5 s. `-O1` does not compile, because of `always_inline` functions that are passed by pointer. We changed nothing.

## A wrong guess

The balancer's program stopped loading on Linux 6.12: "too large". We blamed the only change to its logic, a comparison in place of a mask, and put the mask back. It still failed, with
the very instructions of 0.6.1. The cause was a template's name, with its angle brackets, in the BTF. 6.12 refuses such a BTF, libbpf goes on without it, and the verifier then follows each global function again for every caller.
