# Only the last release runs beside this one

## The problem

0.5.0 could run beside programs of 0.3.0 and 0.4.0. That took a second cookie format on the packet path, a copy of 0.4.0's tables, a BPF iterator for its sockets' clocks, a way to found etcd alone, and settings that
followed `fleet.toml` on the way back. Twelve finds were about that code, and three of them had no fix. Every test run built both old releases. The coming changes to the set and the messages would have had to speak to three releases.

## The options

| Option | Gains | Costs |
| --- | --- | --- |
| Keep it all | One step from any release | The above, in every later change |
| Keep only the last release's programs, and every release's data (chosen) | One mix of versions to test, so it can be tested harder | An older fleet upgrades twice. A backend that still has sockets from a 0.4.0 gate needs a drain |
| Drop old data too | The importer would shrink | A backup outlives the programs that wrote it |

The package refuses to replace a running release before 0.5.0, since systemd would otherwise start the new program at the next crash.

## What had to stay

- **The gate's tables** are taken over as they are, so a deleted field stays as padding.
- **A clock in microseconds** can also come from a route's setting. A gate still reads that bit, and takes such a socket for unstamped.
- **Whole-bucket claims and long shots** looked like code for 0.3.0's handshakes. They also find a handshake that a kernel answered itself.
- **The readers of old stores** keep their special cases, such as drains with no deadline of their own.

## How it is tested

`test_upgrade.py` takes a fleet up, back and up again, one node at a time. Two of its three backends have a firewall that drops any connection whose handshake it has not seen, so only spliced ones can work there. A drain runs throughout,
and every step meets handshakes whose last ACK is being lost. Before, a gate went back only after a drain, and no upgrade test had a firewall.

The [golden files](../tests/golden/README.md) were written by each release's own programs, built from git for the purpose. Two guesses about them were wrong:

- A 0.5.0 backup does not restore into any test fleet, as the older ones do. It names its fleet by the flow key, so that key is saved with it.
- A 0.3.0 store cannot simply be put under a live fleet. It numbers backends from 0 and 0.5.0 from 16 or so, and 20 of 40 phones hung. The fixture was made again with the fleet's ids.
