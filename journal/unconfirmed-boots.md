# Backends that boot while no quorum is in reach

## The problem

A backend is drained, and then boots from a snapshot of its disk. If neither it nor a balancer reaches any node that has heard of the drain, it takes phones: 20 of 40 in [the test](bugs/old_disk_on_an_island.md).

From inside, that is exactly a backend that was never drained and has rebooted while the controllers are down. Any rule treats the two alike, so the choice is what a reboot should cost then.

## Options

With a share *u* of the weight rebooted while the controllers are down:

| Rule | The old disk takes phones | Load on each of the others |
| --- | --- | --- |
| 0.5.0: trust the disk | Always | 1 |
| No SYNs until a quorum confirms it | Never | 1 / (1 − *u*), and after a power cut nobody connects |
| Only if no confirmed backend serves | If all have rebooted | 1 / (1 − *u*). If one of 1,800 survives a power cut, it gets every phone |
| Only if the confirmed have under half of the weight | If over half have rebooted | 1 / (1 − *u*), and at most 2 |

The last is chosen. The figures are calculated, and `tests/unit/balancer_boots_test.cpp` holds the rule. While the controllers are down, promise 5 is given up for promise 2:

| *u* | A rebooted backend's share | Each other's |
| --- | --- | --- |
| 1% | 0 | +1% |
| 9% | 0 | +10% |
| A third | 0 | +50% |
| A half | 0 | +100% |
| Over a half | Its own | Its own |

A restart of the server or of the gate's process is no boot, so a deploy costs nothing.

## How a boot is confirmed

A balancer already asks the controllers twice a second when a quorum last knew of no newer set. If that is later than a gate's start, the boot is confirmed, and the balancer says so in its polls. The controllers do nothing new.

- **The gate keeps the word, and tells every balancer.** If each balancer judged alone, one that was cut off by itself would send its phones to ever fewer backends as hosts were patched, and one that restarted would know nothing.
  A balancer tells a restarted process again. Only if both restart is the word lost.
- **A balancer that a quorum has vouched for in the last 3 s ignores all this.** It has any drain itself, within promise 4's time. So in a sound fleet no boot waits, and no balancer disagrees with another.
- **The gate says how long it has run.** The first version counted from when the balancer first heard of the boot. The test cut the balancer off 0.1 s after it started, so the sound backend was unconfirmed too, and the old disk opened 14 of 40 connections.
- A gate of 0.5.0 counts as confirmed.
- **A balancer asks a controller as soon as their link is up.** Its first question only brought the link up, and the next came 0.5 s later. A balancer that was cut off in between confirmed nobody, and the test failed one run in two.

## Why the rest cannot be fixed

Take two runs. In one, a backend was drained, its disk was put back, every backend in its balancer's reach rebooted, and the nodes that heard of the drain are cut off. In the other there was no drain, and a power cut rebooted the same hosts while the same nodes stay down.
Every node that is up has the same disk and gets the same bytes in both, so it acts alike. The second run must let phones in, since forwarding may not wait for the controllers. So the first does.

There are no odds to this: given those four faults at once the backend takes its full share, until one poll or greeting from a node that knows of the drain reaches it. Its phones are served, and are drained again then.
The second test of `tests/finds/drain/test_old_disk_on_an_island.py` stays marked.

## The strict rule, measured

`experiments/unconfirmed-boots-wait.patch` sends no SYN to an unconfirmed boot, whatever share has booted. After a power cut there is no quorum until every controller is back, since rebooted ones cannot trust their disks. So one dead controller is enough to confirm nobody.

| One run each | As it is | With the patch |
| --- | --- | --- |
| A power cut, and no quorum: clients served, of 60 | 60 | 0 |
| An old disk on an island, where both backends have rebooted | The drained one takes clients | The sound one serves nobody either |

So the patch turns two ordinary faults into a total outage, to spare some clients a second drain after four. It is not applied. `tests/finds/drain/test_power_cut_lets_phones_in.py` holds the first row.

## A boot that follows an unwatched one

The rule above cost promise 5 after two ordinary faults: the controllers are down, and a backend crashes. `lab/scenarios/shares/no-controllers.toml` missed a share by 43% on 0.6.0.

An old disk matters only if the last boot took a drain that the balancer lacks. So a gate now says in each answer whether a controller has polled it in the last 2 s. If a confirmed boot's last answer said no, the next boot is confirmed too.

| Option | Verdict |
| --- | --- |
| Trust a boot if the balancer heard the last one while it was itself out of touch | The balancer may be the only node that is cut off. The test of the old disk would fail with a pause of 3 s in it |
| Have the disk prove its age by a counter that is written every second | A snapshot from just before the cut passes, and every gate would write for ever |
| Go by the last boot's own word | Chosen |

An old disk now also gets its share in this case: the controllers lose both the gate and the balancer, the gate loses the balancer, it regains the controllers and is drained, it boots from an old disk, and it loses the controllers and regains the balancer.

A backend still gets no share if it fell silent before the controllers did, or within 2 s after, or while a controller without a quorum went on polling it. For the first two, a balancer sees exactly what it sees in the test of the old disk. The third could be mended, if polls said whether their sender has a quorum.

## Small pools

"More than half" was counted within each pool, so [one boot was enough in a pool of one](bugs/one_boot_passes_for_a_power_cut.md). It must now hold for the fleet too.
At first that could [leave a small service without backends](bugs/rebooted_pool_gets_no_clients.md) after two ordinary faults, and forwarding may not wait for the controllers. So a port that has no other backend still uses an unconfirmed one.
