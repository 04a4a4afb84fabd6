# Getting clients back with nobody awake

## The problem

Silence resets nobody, so by default a dead backend's idle clients waited for an operator, and the only alert was a ticket.
Eviction could be turned on, but it refused a zone of over a third, or a third after one earlier eviction, and did not say so.
An evicted host stayed out for good, unless a periodic `apply` put it back while it was dead, which also stopped its heirs.

## A witness

"Off" could have ended only the boot, as a reboot does, with no change of the set. That is exactly safe, since an heir's question shows
that the boot began before the witness looked. But the backend would stay a silent member. Balancers would go on sending it its clients'
challenges, and would hold every reset in doubt for its claims. So "off" is an eviction, by the path that removals have tested.

The price is a race with a boot. A word counts for 2 s, for no more than 12 s from the question, and not at all if the backend has
been heard since. The program must print the word, since `true` and most tools exit with 0 whatever they find.

## A dead zone, or one that is cut off

The cap of a third stood for a question: are they dead, or are we cut off? When a zone dies, the routers move its balancers'
share of the packets to the others. When it is only cut off from the other zones, it keeps that share, and serves some of its clients.

| Sign | Why not |
| --- | --- |
| Packets at the reporting balancers, before and after | The dead zone's clients first repeat and then back off, so the two cases overlap. A flood changes it too |
| Packets at the surviving gates, before and after | A chat's survivors get fewer messages when 40% of their friends are offline. An idle fleet gives no sign |
| The balancers' probes through their routers | They see only the routers on their own side |
| **Keepalives to a sample of the survivors' own clients** | Chosen. It needs no "before", works when all are idle, and the socket's count of segments already shows the answer |

Some clients have vanished and never answer, and their share is unknown. So the test is one-sided. In a cut, at most the reporting balancers'
former share can answer. Three standard errors above that proves that packets have moved. With 1,000 clients and a third of the balancers lost, that is 71%.

The rule that most balancers must report stays. A balancer that is cut off only from the controllers delivers the keepalives' answers, and may be serving the silent backend too.
A loss of over a third waits twice the time limit, and none of over two thirds is evicted.

## The return

An evicted member's record is dated like any member's presence. A list that names it dates it again and leaves it out. A list that omits it
leaves it older than the list, and then it never returns. So `apply` needed no new state, and old records read rightly.

It returns once its gate holds nothing, since its old clients may have been reset. Heirs work on a removal's permit, which a return ends.
After a reboot of the same machine they have another permit, so only a different machine waits for them. Capacity is most wanted during the storm.

## Results

Single runs of `lab/scenarios/resets`, on three cores. A zone and one more backend crash: 6 backends of 15, a balancer and a controller.

| | From the crash until 99.9% are back |
| --- | --- |
| A witness | 6.9 s |
| `--evict-silent-after-s 10` | 24.6 s |

With both on, and a limit of 5 s, a zone that was cut off from the others for 20 s lost no connection.
In `together.toml` a third of the fleet crashed behind firewalls, with two services, 150 logins a second and two floods. With a witness, 99.9% were back in 10.2 s, and none broke.

## A test that was replaced

`ItNeverTakesOverAThirdAtOnceOrByTurns` held the old cap. Its successors hold both sides of the new rule. `TheLastToBeHeardAfterALargePartitionGetsItsWholeTime` now waits 19 s and not a minute,
since a large loss is evicted at 20. A second reader, also a model, found the first a changed rule and the second as strict. The tests of a healed partition and of a cut-off backend pass unchanged.
