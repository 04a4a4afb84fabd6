# One copy of the programs serves all of a node's endpoints

## The problem

A whole gate in each pod took 42.5 MB, and a second or two of the verifier before it could serve.

## The options

| Design | Why not |
| --- | --- |
| One set of tables, with the endpoint in each key | One endpoint's flood or leak fills its neighbours' rows. Every scan of the process must filter. Hosts pay too |
| A copy of the programs for each endpoint | The verifier and the JIT, each time |
| **One copy, and maps of maps** | Two more lookups for each use of a map |

Each namespace has a *slot*. A program finds it by the namespace's cookie, and notes it in a per-core word, from which every later use of a map starts.
So no function gained a parameter, and the stack, which was full, did not grow.

The same source is compiled twice. The host's copy has no slots, so a plain backend pays only for the check of whether an id is behind a door.

A slot's maps outlive the process. A new process finds them through the filters in the namespace, and puts them in a slot of its own copy.

## What went wrong

- The verifier forgets packet pointers at a call of a global function. So the host's program first looks a door up inline, and calls out only when it has finished with the packet.
- `Own<T>` is an alias template, and clang put its name into the BTF. The newest kernel took that, and Linux 6.12 refused the BTF of every object, the balancer's too. We first cleared ourselves by comparing instructions, which were the same.
- The health probes said "blocked" for a server on another port. A packet that is written to a TUN device carries that device's socket, so "has no socket yet" was the wrong test for steering it.

## What an idle endpoint costs

A hundred first took 5.5 MB each, and 0.15 cores. A megabyte was the empty buckets of a map for the host's own calls. A third of the time went on waking each one's repair thread ten times a second, and on reading its sysctls.
Both now happen less often, which leaves [4.4 MB and 0.08 to 0.10 cores](../../docs/endpoints.md#costs).
