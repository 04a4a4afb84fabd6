# The link from the router

## The problem

BFD's hellos are small, and one in three is enough for it. With the large packets lost on one balancer's link from the router, 39 of 400 phones hung. With 30% of all packets lost, the p99.9 wait was 1.5 s.
Whether a router used a balancer at all was guessed from sessions, by rules that had been patched twice. If BFD was blocked from the start, every balancer read as ready.

## Options

Only the last was built. The others lost by argument.

| Option | Outcome |
| --- | --- |
| A gate's probe of the service's address, which comes back naming its balancer | A lost probe names nobody. It also crosses the gate's own links, and needs new messages both ways |
| An echo through the router to the balancer's own address, as in BFD | It would work while the balancer is out. But it shows nothing of ECMP, and a router that tunnels has no such echo |
| Each balancer probes the service's address, from ports that it has found to hash back to itself | Chosen. It needs no message and no other node, and the balancer can take more samples the moment that it has a doubt |

A train that returns in part shows a loss. One that does not return at all counts for nothing, since a rehash looks the same.
A sound link costs 30 probes a second, ten of them large, whatever the fleet's size. A doubt raises that to 330.

Sessions are now one test: BFD, and with plain IP also BGP. That stays because some networks drop packets whose two addresses are equal. The memory of earlier sessions, the gossip about them and the controller's own guess are gone.

## What was wrong at first

The simulation found all three, as balancers that were still out 5 s after the faults had ended: seeds 114 and 141 of the first 150, and then 347 of 600. The first two changes were made together, and their causes were found by reading.

| Cause | Change |
| --- | --- |
| Trains of 32 left in one burst. Two of them overflow a queue of 32, so a doubt kept itself alive | Four probes leave in each 10 ms |
| A peer that excused a shared loss reported none, and so seemed to do better | Peers are told the loss as it was counted |
| A slow packet thread lost probes from its own socket, while the process did not count as starved | A train that takes over 150 ms counts as a sign of overload |

A first version also withdrew a balancer that held its sessions but got nothing for 3 s. On real hosts, starting a gate beside a balancer stopped its probes from leaving, and two of three idle balancers withdrew. Silence now counts for nothing.

## Measured

Each is one run, on four cores of a busy machine.

| Scenario | Broken | p99.9 wait, ms | Longest, ms |
| --- | --- | --- | --- |
| `grey/router-large` | 0 | 721 | 3,849 |
| `grey/router-30` | 0 | 299 | 2,089 |

An earlier run of each, at a load of 170 on 32 cores, had p99.9 waits of 3.9 and 9.8 s, and 36 waits of over 10 s in the second. The lab's own router dropped packets in both.

`calm/idle`, `calm/phone-loss` and `calm/floods` each ran for ten minutes on one shared core, and no balancer withdrew or logged a sick path. The lab sent only 7.7 of the 18 million fakes, and in that run gates read as unhealthy 880 times.

## What is left

- A balancer that is out gets no probes. It tries again after 30 s, 2 minutes and then every 8, and each try of a link that is still lossy costs its phones about 2 s.
- One dead member of a bundle of links loses whole trains, and so passes for a rehash. So does a filter that drops all of the service's packets but not BFD.
- A balancer that shares its host with a gate cannot send probes as plain IP.
- In a flood or an overload, only a loss that spares all small probes is believed.
- A probe also crosses the link towards the router, so a loss there counts too.
- Only the default service's addresses are probed, and [the host's own firewall is tried only for those](bugs/firewall_on_a_second_service_goes_unseen.md).
