# Leads about handshakes

Doubts that earlier rounds left, and what came of each. "By reading" means that no test was run for it.

| The lead | Outcome |
| --- | --- |
| A later segment passes for a first, and its socket skips bytes | Fixed earlier by [the mask](../cookie.md#later-segments); two unit tests hold it. [One more case](repeating_device_skips_bytes.md) is fixed too |
| The host turns off an option in mid-handshake | Fixed earlier by [splicing](sysctl_resets_phones.md). A [copy of the SYN](syn_copy_loses_options.md) still lost the option, and no longer does |
| A foreign timestamp passes for a stamp | No fix: the field has no more bits. An entry [outranks it](rewritten_echo_strays.md) once there is one |
| A removed backend's segment passes for a cookie | [Narrowed](cookie_matched_by_chance.md) |
| Strays in earlier trials, never traced | Their records are gone. Two paths are mended: [old entries](stale_entry_strays.md), and in part [a silent gate's](silent_gates_entry_strays.md) |
| Late copies of the last phone's SYN and segment shut out the next | Fixed earlier: [late_syn_shuts_phone_out](late_syn_shuts_phone_out.md) |
| Only a first segment opens a socket | Fixed earlier for a handshake that the cache has. Otherwise the first segment's retransmission opens it. A cookie must expire, so 35 silent minutes have no fix; only a unit test's clock has run them |
| A silent gate's claim holds up a new phone | Not if the cache has its handshake, as `test_silent_gates_entry_strays.py` shows. If a flood has pushed that out, it waits for the silent gate, since a live connection's segment can look the same |
| A segment leaves unstamped | Not reached here: see [lost_rule_shows_clock](lost_rule_shows_clock.md) |
| After a flood a blind ACK opens a socket | [Only after a flood of millions](blind_ack_opens_a_socket.md) |
| A phone with a fixed port and a dial timeout under 1 s | Not a bug. `test_tcp_traps.py` shows that it gets through, even if its RSTs are lost, which costs it 4 s |
| A backlog is replayed by a starved balancer or a frozen host | Queues [drop what is old](../ranking-evidence.md#old-packets), and a spent cookie opens nothing. A frozen host's receive ring was not reached |
| 250,000 sockets close at once, and turn the graves over | By reading, nothing reopens: [spent cookies](../spent-cookies.md) have their own table |
| A scanner's SYN holds a drain until its deadline | No fix: it looks like a connected phone whose ACK was lost. A scanner that answers with a RST calls it off |
| A retried drain commits with its deadline past; a silent gate stops resets | Not reached here |

## The exceptions to promise 1

None can be ended with 32 bits and bounded memory: see [spent cookies](../spent-cookies.md#what-cannot-be-done) and [two phones](../two-phones.md#no-memory-can-order-them).

| The chance | Method, in `tests/unit/packet_cookie_test.cpp` | Result |
| --- | --- | --- |
| A stranger's segment opens a socket after a flood | `MeasureRandomAcks`: 2^32 random segments of each kind | 511 bare, and 264 with data |
| A stranger is not reset after a flood | `OneStrangerIn260...`: 260,000 random segments | 1,000, within 128 |
| A cookie outlives a reboot that lost the disk | `OneIn512...`: 2^19 pairs of boots | 1,024, within 128 |
| A spent cookie is forgotten | The loop of `AGateOfTheDefaultSize...`, with 10 million cookies at each distance | After 500,000 later connections none, after 750,000 20, after a million 4,348, and after 2 million 56% |

A phone's loss of its socket to the 5-tuple's last phone depends on the network's losses, and was not measured.
