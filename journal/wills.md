# Telling a dead backend's phones

**The problem.** A reset needed a no from every gate, and only the old gate sent it. On 0.5.0 a forced removal of crashed backends told 0 of 196,095 phones, and a silent phone could never be told.

**The choice.** Each gate copies its connections to two heirs, which reset them on a quorum's fresh word that the boot is over. Only this was built. The others lost on paper.

| Option | Why not |
| --- | --- |
| Balancers reset an ended boot's stamps | With 600 dead ids a foreign timestamp passes once in 28,000. It tells no silent or unstamped phone |
| Balancers reset an ended boot's claims | A claim has 31 bits, so 33 M of them match 1.5% of all flows. That is safe only with a no from every gate |
| Balancers hold the copies | They have no way to phones, and 100 M lines would sit on 96 nodes instead of 1,800 |
| Ended boots as records in the set | Gates would fetch every reboot. And a boot that a clone had ended would stay ended, so a later pause of its gate would reset live phones. A word lapses in 3 s |
| Heirs at random | A third of the fleet takes both heirs of one gate in 9. At a third and two thirds round a ring sorted by zone and address, one of three equal zones takes neither |
| An ACK to draw the phone's numbers | A closed phone answers it with a RST. A second RST, 16 KiB ahead, draws a challenge only from a phone that is still open |

**Luck.** Each case needs a live connection on the dead one's very 5-tuple.

- An unprompted pair of resets has its number once in 2^31, or lands in a 64 KiB window once in 2^16.
- A packet is shown to heirs only if no member that there is evidence for may own it. Without a stamp it then fits a line once in 2^34. For a device that always starts from the same number that is 2^17, and worse between gates with neighbouring ids.
- With a stamp the numbers may be 64 MiB off, and a stranger passes once in 2^34.
- With every member's no, the line's 5-tuple or the boot's stamp is enough. That is [0.5.0's proof](resetting-phones.md), with the heir in the old gate's place, and it tells stamped phones that were too new to be copied.

## Clearing a line

Before each unprompted reset, the heir asks the balancer that last polled it about up to 32 lines at once. The balancer asks each live gate that claims one. Only this was built.

| Option | Why not |
| --- | --- |
| Skip a line that any live gate claims | With 100 M connections, 4.7% of lines match a claim by chance. And a rebooted gate claims all that it has lost |
| The heir asks the claimants itself | In a lost zone nearly every pair of gates would need a link |
| Reset unless a balancer objects in time | It needs no answer, but risks live connections just when balancers are overloaded |

A line that a silent member claims is asked about again each second. An answer is used within 1 s of its question, or not at all.

## What was wrong at first

| Fault | How it showed | Fix |
| --- | --- | --- |
| A clone that ran the server passed for a reboot | Reading | The will names its machine by its Ethernet address and firmware, and an heir asks about a reboot only if the new gate names the same. Anything on the disk is cloned with it. A clone that copies those too [is found out](bugs/clone_passes_for_a_reboot.md) only if both are heard |
| Each phone was told once | At 5 M connections on six overloaded machines, 10,658 of 1.67 M were never told | Each heir goes through both halves twice. That also removed all talk between the heirs, and gives a reused 5-tuple four draws in place of one |
| A small will went at 1,000 phones a second, so its four passes ended together | At 200,000 connections on three cores, 11,650 of 66,500 were still untold when they had | The floor is 100 a second |
| A gate's restart erased the heirs' copies | Reading: at 2 M connections a new copy takes 39 s | Heirs keep the fullest earlier edition until the new one is whole |
| Every socket was read every 5 s | An idle gate with 10,000 took 28 to 35 ms a second, against 13 to 17 on 0.5.0 | Lines that move are read every 2 s, and the rest every 30 s. The gain was not measured |
| A backend that was heard only by a detour was evicted | A model tester: 115 live connections were reset | Balancers report those too |

## Cost

A line takes 32 bytes at the gate and at each heir, and about 25 more in the gate's index. Each opening and closing costs one look at the socket.
`experiments/dense_will.cpp` runs a gate with 2 M IPv6 connections and its two heirs on modelled hosts, so it leaves out the system calls. From one run:

| Step | Simulated time | CPU, all three | Longest tick | On the wire |
| --- | --- | --- | --- | --- |
| A whole copy to both heirs | 39 s | 3.2 s | 69 ms | 89 bytes a connection |
| Telling every phone once | 28 s | 1.7 s | 64 ms | two RSTs a phone |

## Results

- The stress script for orphans ran once for each fate, with 60,000 phones on 9 backends, in a rehash. Nobody was left waiting after `removed` or `reboot`, where 204 had been. No live phone waited over 18 ms. In the `reboot` run only 45,284 had connected.
- It fails for `all-but-1`: 6,613 waited, which is the share of the backend that stays down and in the set. Only eviction or a removal may tell those.
- `hover-sim --deaths` ran 21,000 new seeds, and no heir reset a live call. Seven failed because a rebalance or a paced drain closed a half-open socket, which the checker now allows. Sixteen failed on shares or detours, and do not on a later build, which has the fixes to [measured paths](measured-paths.md).
- `zone/lost.toml` ran once at 200,000 connections, on three cores that it had to share. All 66,419 phones came back, in 46.6 s at p99.9. The run failed all the same: 937 live phones waited over 10 s, while the lab's routers dropped 105,515 packets and held one for 10.8 s.
- With half the phones lacking timestamps and an ACK flood, and before the floor was lowered, about 200 of 66,800 were not back after 68 s. That run was stopped before its verdict.

## The proof by every gate's no stays

The plan was to delete most of it, and none could go. Each part serves a case that no will has: a handshake, a connection that was aborted in a boot that goes on, a line that is too new or too stale, and any fleet in format 1.
It now waits in a room of its own, so it delays no live phone.
