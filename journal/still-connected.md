# What counts as still connected

A gate had four answers to that question. The cap stopped counting at the server's FIN, a drain went by the kernel's sockets,
an address went by phones' sockets alone, and only the programs knew of a socket that was being moved. Testers found a bug
between each pair. The options here were judged by reading and by those tests, and none was timed.

Now a connection lasts from its SYN-ACK until its server can neither read nor write, whether or not it has a socket just then.

| Who asks | What it goes by |
| --- | --- |
| The cap, and the count in `backend list` | The programs' list of living connections, through notices, and corrected by each census |
| A drain, and a gate that must keep its id | `Census::is_empty`, and the SYN cache |
| `Tenancy` | The census at that address, with the host's calls to itself, and the age of the oldest handshake |

## A phone that finds no place

| Option | Verdict |
| --- | --- |
| Reset it, as 0.6.0 did | Its `connect` has returned, so that breaks the first promise |
| Answer no SYN beyond the bookings | A few fakes a second would shut a capped pool |
| **Drop its ACK** | Chosen. The gate repeats the SYN-ACK, and the phone gets the next free place |

## Freeing a place

| Option | Verdict |
| --- | --- |
| Tick every 10 ms while capped | A cap would still limit the rate, and more so on a starved host |
| Count down the turnstile's total | The process could no longer tell, from one reading, how many it has yet to hear of |
| Free it at the tracepoint alone | The process stops counting at the FIN, a round trip earlier, so both would free it |
| **Whoever strikes a connection off the living list raises the limit** | Chosen. A deletion succeeds once, and its notice follows it |

The process only ever raises the limit to a bound that it can prove, so the two do not add up. After a census it also lowers the
limit, in case a connection was taken for ended. A phone's RST with a wrong number can cause that.

## Keeping an address for a handshake

The SYN cache holds hashes, so it cannot say at which address a handshake began. Keeping every address for a cookie's 35 minutes
would fill the table of 128 seven times as fast. So an address stays while the cache holds, or may have lost, a handshake that is older than the shutting of its last door.

## The tracepoint

A tracepoint's program runs only while something holds its link. Only the last option was built.

| Option | Verdict |
| --- | --- |
| systemd's store of descriptors | It is emptied when a unit is stopped, and serves no other supervisor |
| A perf event that a map of the filters holds | Its kind of program cannot read a socket's splice |
| A `sock_ops` program on the root cgroup | It would outlive the gate's namespace, and needs a flag on each socket |
| **Pin the link** | Chosen. A mount unit gives the gate a BPF file system of its own, since only root may enter `/sys/fs/bpf` |

The next process attaches its own before it replaces the pin, so there is no gap.

## What is left

The living list is by hash, so a moved socket holds an address only through the five minutes that any address lingers.
