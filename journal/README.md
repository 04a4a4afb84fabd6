# The journal

Each file records one decision: the problem, the options with their numbers, what failed, and what we guessed wrongly. Start with [the main job](main-job.md), then
[lookup by claims](lookup-by-claims.md) and [the gate without a copy](gate-without-a-copy.md). A *phone* is a client, and [layout](layout.md) has the other words that have changed; the other terms are in [the manual](../docs/architecture.md#terms).
An entry's figures are those of its day. Current ones are in the manual, and [measurements.md](measurements.md) has the fuller tables.
[bugs/](bugs/README.md) has one file for each bug that testers have found.

## Finding a connection's backend

| Entry | Decision |
| --- | --- |
| [lookup-by-claims](lookup-by-claims.md) | Ask the gates, and keep no history of tables |
| [claims/claims-with-numbers](claims/claims-with-numbers.md) | A claim has rough numbers, and XDP follows it without asking; replaces the index, the filter and the outlines |
| [claims/entries-that-fit](claims/entries-that-fit.md) | Exact numbers let an entry cover a window, and end the stray on a reused port |
| [claims/one-table-one-log](claims/one-table-one-log.md) | Balancers and heirs read one log of a gate's connections |
| [claims/next](claims/next.md) | What is left |
| [full-copy](full-copy.md) | Balancers do not copy every connection |
| [claim-index](claim-index.md) | How a balancer holds nine million claims; revised by [claims-at-scale](claims-at-scale.md) |
| [whom-to-ask](whom-to-ask.md) | Which gates a lookup asks, and why a cookie is weak evidence |
| [ranking-evidence](ranking-evidence.md) | A grave or an old entry never beats a live socket |
| [loose-entries](loose-entries.md) | A silent gate's entry is followed only once the others deny the packet; the odds of a stray |
| [syn-copies](syn-copies.md) | A slot's former gate keeps two backends from answering one SYN |
| [placement/offers-in-xdp](placement/offers-in-xdp.md) | A storm's moved SYNs need no thread and no budget, and a table never shrinks |
| [placement/next](placement/next.md) | What is left for storms of new clients |
| [handshake/shared-cookie](handshake/shared-cookie.md) | Why gates do not all give a SYN the same cookie |
| [placing-trials](placing-trials.md) | What dropping, waiting and asking would cost, for the bugs of placing that are left |
| [unconfirmed-boots](unconfirmed-boots.md) | What a backend gets that boots while no quorum is in reach |
| [no-evidence](no-evidence.md) | Telling new phones from an ACK flood |
| [lookup-speed](lookup-speed.md) | Lookups use every thread |
| [stamps-against-lookups](stamps-against-lookups.md) | Stamps are on by default |
| [stamp-layout](stamp-layout.md) | A stamp counts timeouts, and carries a check |
| [handshake/small-steps](handshake/small-steps.md) | A stamp counts stalls, so that BSD's firewall lets it through |
| [stamps-that-heal](stamps-that-heal.md) | A stamp catches up with a phone that is ahead of it |
| [id-reuse](id-reuse.md) | Which id a new backend gets |
| [balancing-by-load](balancing-by-load.md) | Signed weights and bounds at the gates keep a deploy level |
| [shares-and-reuse](shares-and-reuse.md) | Why reused 5-tuples skew the shares, and how gates make up for it |
| [starved-gates](starved-gates.md) | Why a gate that is behind skips lookups, and a regression that was noise |
| [ten-times](ten-times.md) | What grows with the fleet |
| [pools-and-shares](pools-and-shares.md) | Each pool's table is sized by its own weights |
| [udp/offers](udp/offers.md) | A datagram is offered to gates, and they bounce it |
| [udp/records](udp/records.md) | How a gate records UDP flows and QUIC connections |
| [udp/next](udp/next.md) | What was measured of UDP and QUIC, and what is left |

## The balancer

| Entry | Decision |
| --- | --- |
| [xdp](xdp.md) | One decision, compiled for XDP and for threads |
| [following-routes](following-routes.md) | XDP sends by the host's routes, on every uplink; a gate on a balancer's host |
| [the-real-mix](the-real-mix.md) | A short path for usual packets, which [xdp](xdp.md) had rejected |
| [syns-and-path-rows](syns-and-path-rows.md) | A short path for new SYNs, and what measured paths cost a packet |
| [balancer-upkeep](balancer-upkeep.md) | XDP is the default, and a balancer repairs its host |
| [announcing](announcing.md) | BIRD announces only while the balancer answers its BFD |
| [hellos](hellos.md), [quick-hellos](quick-hellos.md) | The forwarding path answers the router's BFD; how short the interval can be |
| [one-withdrawal-rule](one-withdrawal-rule.md) | One comparison of measured delivery decides whether a balancer leaves ECMP |
| [when-to-withdraw](when-to-withdraw.md) | A balancer withdraws only in favour of sound peers |
| [syn-shedding](syn-shedding.md) | What an overloaded balancer loses first |
| [starved-balancer](starved-balancer.md) | Why a balancer short of CPU was withdrawn, or late with a change |
| [control-budget](control-budget.md) | Control work has fixed budgets |
| [finding-a-cut](finding-a-cut.md) | A poll's first retry goes by a peer |
| [claims-in-a-lost-zone](claims-in-a-lost-zone.md) | Spread the copy over cores, stream it, and fall back in groups |
| [a-lost-zones-wall](a-lost-zones-wall.md) | Share the control thread between claims and lookups, and keep orphans apart |
| [a-busy-heir](a-busy-heir.md) | Let a gate that is behind read more between ticks, and take no overtaken lookup for a replay |
| [claims-at-scale](claims-at-scale.md) | Be ready on an outline, and keep claims as gaps |
| [health-at-scale](health-at-scale.md) | Balancers take turns to watch the gates, and tell each other |
| [router-link](router-link.md) | Each balancer probes the service's address from ports that hash back to itself |
| [measured-paths](measured-paths.md) | Delivery is counted by path and size, and losses are routed around |
| [congestion](paths/congestion.md) | A full link gets no detour, and a move needs a peer with room; [what is next](paths/next.md) |
| [stalls](health/stalls.md) | A host that answers late is short of CPU, and does not flap |
| [real-networks](paths/real-networks.md) | IPsec, several gateways, many source ports and a floating address |
| [other-routers](withdrawal/other-routers.md) | FRR, `/ready` and slow BFD |
| [blackouts](blackouts.md) | A balancer starts sooner when its peers are down |
| [tagged-messages](tagged-messages.md) | Messages have tagged fields, and one function picks their way |

## The gate

| Entry | Decision |
| --- | --- |
| [gate-without-a-copy](gate-without-a-copy.md) | Judge each packet by the kernel's own socket |
| [cookie](cookie.md) | Answer every SYN with a cookie that names the backend |
| [one-entry-one-handshake](one-entry-one-handshake.md) | The SYN cache holds the cookie, and is unsure by row |
| [who-makes-the-socket](who-makes-the-socket.md) | On ordinary hosts the kernel makes the socket, and the gate shifts its numbers |
| [kernel-answers-syns](kernel-answers-syns.md) | The gate answers every SYN, even in calm times |
| [second-syn](second-syn.md) | A splice plays its SYN twice, unless the firewall's rules could count it |
| [moved-sockets](moved-sockets.md) | List the connections that have given no sign of ending |
| [gate-outlives-its-host](gate-outlives-its-host.md) | An error is never a fact, and stops no lookup |
| [two-phones](two-phones.md) | When two phones have a cookie for one 5-tuple, ask |
| [spent-cookies](spent-cookies.md) | A cookie opens one connection, in one boot |
| [handshake/new-tables](handshake/new-tables.md) | For 70 minutes, a gate takes bytes only for cookies that it remembers |
| [overflow](overflow.md) | A gate remembers the handshakes that a flood pushes out of its cache |
| [who-is-asked-again](who-is-asked-again.md) | Repeats of a SYN-ACK outlive the process, and go first to SYNs unlike the flood's |
| [reverse-path](reverse-path.md) | A decoy route lets a firewall's reverse-path check pass |
| [gate-wiring](gate-wiring.md) | Where its programs sit |
| [gate-races](gate-races.md) | Reading a socket with no lock |
| [resetting-phones](resetting-phones.md) | Reset a phone only on proof |
| [services-and-pools](services-and-pools.md) | Services share the fleet's backends, each of which is in one pool |
| [many-services](many-services.md) | A balancer has a table for each pool, and a second set of budgets for the services that are not flooded |
| [one-gate-many-services](one-gate-many-services.md) | A gate serves its pool's services, and keeps an address while it has sockets there |
| [wills](wills.md) | Two heirs keep a copy of a gate's connections, and reset its phones when it dies |
| [resets/pace](resets/pace.md) | A dead backend's clients are reset as fast as the survivors accept them |
| [resets/passes](resets/passes.md) | A dense list has many heirs, which stop once a repeat finds nobody |
| [resets/dead-or-cut-off](resets/dead-or-cut-off.md) | A witness, the eviction of a zone, and an evicted backend's return |
| [resets/next](resets/next.md) | What is left to do for dead backends |
| [health](health.md) | Health checks that a well server never sees |
| [serving-health](serving-health.md) | A backend is healthy only if it serves its share of phones |
| [reply-paths](reply-paths.md) | A gate probes the way that its replies take, and relays them if they are lost |
| [gate/next](gate/next.md) | What is left of the gate's wiring and cost |
| [direct-replies](gate/direct-replies.md) | Replies take the host's own routes while the gate's process lives, and the kernel falls back by itself |
| [short-paths](gate/short-paths.md) | Plain segments take short paths, and are not tied to their socket |
| [gate-cost](gate-cost.md) | What a SYN and a connection cost |
| [whole-path](whole-path.md) | What a backend pays for each kind of work, and what made it less |
| [where-the-time-goes](where-the-time-goes.md) | Each phase of the main job with 9 million connections, beside its limit |
| [cost-of-the-fixes](cost-of-the-fixes.md) | What correctness cost a packet, a SYN and a connection |
| [gate-uploads](gate-uploads.md) | Merge an upload's segments after judging them |
| [foreign-address](own_calls/foreign-address.md) | A service's address is local only for packets from the fleet, so a host's own calls go to the fleet |
| [own-calls](own-calls.md) | A host's calls to a service go to a backend that serves it, even if the host has that address |
| [still-connected](still-connected.md) | One census says who is still connected, for drains, caps and addresses |
| [blaming-a-server](blaming-a-server.md) | A server is blamed only for what it did |

## Containers

| Entry | Decision |
| --- | --- |
| [aliases](endpoints/aliases.md) | An endpoint is known by a hash of its name, and has a `Gate` of its own |
| [slots](endpoints/slots.md) | One copy of the programs serves all of a node's endpoints |
| [side-doors](endpoints/side-doors.md) | Packets reach a container by a veth of the gate's own |
| [ids](endpoints/ids.md) | A node reuses its own ids |
| [next](endpoints/next.md) | What is left to do |

## The control plane

| Entry | Decision |
| --- | --- |
| [deleting-format-1](store/deleting-format-1.md) | Format 1 is only imported, and a level says what a fleet may use |
| [etcd](etcd.md) | Why etcd, and how it is used |
| [safe-rejoin](safe-rejoin.md) | A member that has forgotten does not vote |
| [records-and-their-join](records-and-their-join.md) | Each field keeps its date, and a merge is a join |
| [blocking](blocking.md) | A million blocks, the limit on SYNs, samples and captures |
| [records-in-a-tree](records-in-a-tree.md) | The records live in one Merkle tree, and travel as its pages |
| [dated-requests](dated-requests.md) | Every request is a dated edit, even one that alters nothing |
| [merging-histories](merging-histories.md) | Each backend and setting is as it was last asked to be |
| [record-recoveries](record-recoveries.md) | The control plane's record through lost disks and restores |
| [disposable-etcd](disposable-etcd.md) | Controllers keep their own copies, and etcd only orders changes |
| [refounding](refounding.md) | Every recovery founds a new cluster |
| [recollection](recollection.md) | What a controller keeps beside etcd |
| [set-delivery](set-delivery.md) | Balancers get signed differences, and do not read etcd |
| [settings-in-the-set](settings-in-the-set.md) | Settings travel in the set's own entries |
| [fresh-word](fresh-word.md) | A drain ends only on a quorum's fresh word |
| [calling-off-a-drain](calling-off-a-drain.md) | An undrain is answered once nothing more can be reset |
| [paced-closing](paced-closing.md) | A spread closes what is left over the time that is left, and a rebalance is a lease |
| [dense-gates](dense-gates.md) | A restarted gate answers before it has counted, and threads close its sockets |
| [http-limits](http-limits.md) | Every byte from an HTTP peer counts |
| [control-channel](control-channel.md) | No replay, with neither clock nor disk |
| [keys](keys.md) | Changing keys under traffic |
| [commands](commands.md) | A command overtakes a silent controller |
| [metrics](metrics.md) | Metrics are gathered on demand |
| [fleet-time](fleet-time.md) | Which clock the fleet believes, and how it orders two histories |
| [blocks-that-lag](blocks-that-lag.md) | A backend change does not wait for a block list |
| [warrants](warrants.md) | One function says what a gate may close |
| [guards-by-effect](guards-by-effect.md) | A change is guarded and reported by its effect, not its kind |

## Checking

| Entry | Decision |
| --- | --- |
| [where-the-time-goes](lab/where-the-time-goes.md) | The table at 100 million connections, which the lab now prints |
| [judging-many-machines](lab/judging-many-machines.md) | Machines are judged side by side, and a lost one is named |
| [lab-fleet](lab-fleet.md), [lab-wire](lab-wire.md), [checker](checker.md) | How the lab holds a fleet, sees its packets and judges it |
| [lab-tunnel](lab-tunnel.md) | The tunnel between machines, and what the lab reports of itself |
| [rivals](rivals.md) | Making the rival designs fair |
| [several-machines](several-machines.md) | One scenario on many machines |
| [flood-aftermath](flood-aftermath.md) | A flood at Kestrel's size |
| [kestrel-peak](kestrel-peak.md) | The full rate, the attack and the soak, and why the lab spares no machine |
| [hundred-million](hundred-million.md) | Whether a fleet of 100 million connections survives the loss of a zone |
| [simulation](simulation.md) | A deterministic simulation, and what it found |
| [independent-check](independent-check.md) | A checker written without reading the code |
| [loosened-checks](loosened-checks.md) | Which looser rules were right, and which are strict again |
| [one-release-back](one-release-back.md) | Only the last release's programs run beside this one |
| [record-checks](record-checks.md) | Every run of the record check, by seed |
| [scenario-survey](scenario-survey.md) | One run of each scenario that no test runs |
| [procedures](procedures.md) | The operator's procedures, run as written and interrupted |
| [review](review.md) | What reading the code taught |
| [gate-sources](gate-sources.md) | The gate's programs against Linux and the RFCs |
| [debian-kernels](debian-kernels.md) | Load the programs on the users' kernels |
| [build-time](build-time.md) | Checks that fit two cores |
| [one-queue](one-queue.md) | Every check waits in one queue, and tests that judge waits get cores of their own |
| [testing/tiers](testing/tiers.md) | Which tests every merge runs, and how the queue fills more of the machine; [what is left](testing/next.md) |
| [testing/second-readings](testing/second-readings.md) | Which replaced tests of 0.7.0 demand less than before |
| [testing/fresh-clone](testing/fresh-clone.md) | Two tests that failed on a starved machine, and how the independent check can still fail by chance |
| [verifier-time](verifier-time.md) | Shape the few loops that the verifier follows many times, so that gates and balancers start sooner |
| [network-lock](network-lock.md) | No thread that has begun to serve waits for the kernel's network lock, and the tests keep XDP from holding it |
| [lone-lost-packets](lone-lost-packets.md) | A first routing rule can lose a packet, and another loss in no fault is still unexplained |
| [lower-mtu-ends-orphan](lower-mtu-ends-orphan.md) | Why lowering the MTU of a gate's device cut replies short, and what replaced it |

## Replaced

These describe the gate of 0.3.0, whose code is at commit 5bf14ee.

| Entry | Decision | Replaced by |
| --- | --- | --- |
| [ask-the-kernel](ask-the-kernel.md) | Keep a record of each connection, and check it by `sock_diag` | [Reading the socket in BPF](gate-without-a-copy.md) |
| [gate-shortcut](gate-shortcut.md) | Lend records to a fast path | The same |
| [migration](migration.md) | Adopt a live server's sockets by probing them | The same |
| [lost-tails](lost-tails.md) | Prompt sockets that closed while the gate was down | Programs that outlive the process, and [proved resets](resetting-phones.md) |
| [overload](overload.md) | Keep the kernel's handshakes waiting | Revival, and then [the cookie](cookie.md) |
| [reviving-handshakes](reviving-handshakes.md) | Revive a handshake from a made-up TIME_WAIT | [The cookie](cookie.md) |
| [slow-handshakes](slow-handshakes.md) | Zero a slow handshake's echo | [The cookie](cookie.md) and [the new stamp](stamp-layout.md) |
| [handshakes-in-a-flood](handshakes-in-a-flood.md) | Claim handshakes, and remember recent SYNs | [A cookie that names its gate](whom-to-ask.md) |
| [stamp-rounding](stamp-rounding.md) | Round the server's clock down to a stamp | [A count of timeouts](stamp-layout.md) |

## Experiments

[experiments/](experiments) holds the measuring programs and the options that lost. Each program's header says how to run it. A patch applies to the commit that added it.

| For | Files |
| --- | --- |
| [where-the-time-goes](where-the-time-goes.md) | `nine-million.toml`, `where_time_goes.py` |
| [announcing](announcing.md) | `announce_waits.py` |
| [slots](endpoints/slots.md) | `endpoint_density.py` |
| [balancing-by-load](balancing-by-load.md) | `balancing.cpp`, `balancing.svg`, `plot_balancing.py` |
| [a-busy-heir](a-busy-heir.md) | `busy-heir.toml` |
| [claims-at-scale](claims-at-scale.md) | `ack_flood.cpp`, `claims-by-patch.patch`, `claims-no-outline.patch` |
| [commands](commands.md) | `serial_failover.py` |
| [control-budget](control-budget.md) | `aftermath.cpp` |
| [dated-requests](dated-requests.md) | `dated_requests.cpp` |
| [etcd](etcd.md), [disposable-etcd](disposable-etcd.md) | `control_speed.py` |
| [blocking](blocking.md) | `screen_cost.cpp` |
| [flood-aftermath](flood-aftermath.md) | `flood_cost.py`, `too-few-machines.toml` |
| [full-copy](full-copy.md) | `full_copy.cpp` |
| [late_copies_that_do_not_fit](bugs/late_copies_that_do_not_fit.md) | `forgotten-lifts.patch`, `unseen-past-the-horizon.patch`, `seat-on-removal.patch`, `founding-counts-from-the-clock.patch` |
| [own-calls](own-calls.md) | `own-calls-pass-nat.patch`, `drain-awaits-far-doors.patch`, `calls-outlast-going-back.patch`, `new-gates-ask-for-the-set.patch` |
| [lookups_need_the_process](bugs/lookups_need_the_process.md), [restarted_gate_waits_for_the_verifier](bugs/restarted_gate_waits_for_the_verifier.md) | `pinned-overtaker.patch`, `invite-while-verifying.patch` |
| [gate-cost](gate-cost.md) | `gate-fetch-rows.patch`, `gate-main-table.patch`, `gate-no-rule.patch` |
| [gate-races](gate-races.md) | `first_bytes.py` |
| [whole-path](whole-path.md) | `gate-stop-early.patch`, `gate-no-pull.patch`, `gate-pinned-route.patch`, `generic-xdp.patch` |
| [gate-uploads](gate-uploads.md) | `gate-merge-unjudged.patch` |
| [handshakes-in-a-flood](handshakes-in-a-flood.md) | `handshakes-in-a-flood.toml` |
| [health-at-scale](health-at-scale.md) | `health_at_scale.cpp`, `other-watches.patch`, `shared-watch.toml` |
| [hellos](hellos.md) | `failure_waits.py`, `route_return.py`, `starved-balancers.toml` |
| [kernel-answers-syns](kernel-answers-syns.md) | `handshake.patch`, which applies to 63c55b6 |
| [lab-tunnel](lab-tunnel.md) | `judge_large.cpp`, `many_machines.sh`, `spare-late-machines.patch`, `steal.py` |
| [lab-wire](lab-wire.md) | `one-under-attack.toml`, `two-shares.toml` |
| [lookup-by-claims](lookup-by-claims.md) | `deploy_history.cpp` |
| [claims/claims-with-numbers](claims/claims-with-numbers.md) | A claim has rough numbers, and XDP follows it without asking; replaces the index, the filter and the outlines |
| [claims/entries-that-fit](claims/entries-that-fit.md) | Exact numbers let an entry cover a window, and end the stray on a reused port |
| [claims/one-table-one-log](claims/one-table-one-log.md) | Balancers and heirs read one log of a gate's connections |
| [claims/next](claims/next.md) | What is left |
| [lookup-speed](lookup-speed.md) | `lookup_floor.cpp` |
| [lost-tails](lost-tails.md) | `lost_tails.py` |
| [main-job](main-job.md) | `main-job.toml` |
| [one-withdrawal-rule](one-withdrawal-rule.md) | `starved-balancer-leaves.patch` |
| [overload](overload.md) | `gate-churn.toml`, `late_handshake.py` |
| [quick-hellos](quick-hellos.md) | `behind_bird.py`, `behind_bird_roles.py`, `flood_link.cpp` |
| [records-in-a-tree](records-in-a-tree.md) | `record_costs.cpp`, `control_speed.py` |
| [safe-rejoin](safe-rejoin.md) | `control_soak.py` |
| [second-syn](second-syn.md) | `adaptive-syn.patch`, `spliced_transfers.py` |
| [settings-in-the-set](settings-in-the-set.md) | `mixed_controllers.py` |
| [shares-and-reuse](shares-and-reuse.md) | `share-accounts.patch`, `share-reuse.toml` |
| [shrunk_buffer_backs_off](bugs/shrunk_buffer_backs_off.md) | `narrower-windows.patch` |
| [stamps-against-lookups](stamps-against-lookups.md) | `stamps_tcp.py` |
| [starved-balancer](starved-balancer.md) | `backlog-by-time.patch`, `discard-stale-queue.patch`, `starved-changes.toml` |
| [starved-gates](starved-gates.md) | `later-socket.patch` |
| [many-services](many-services.md) | `many_services.cpp`, `skip-other-services.patch` |
| [syn-shedding](syn-shedding.md) | `where_lost.py` |
| [tagged-messages](tagged-messages.md) | `message_codecs.cpp` |
| [the-real-mix](the-real-mix.md) | `asm-rounds.patch` |
| [syns-and-path-rows](syns-and-path-rows.md) | `xdp_builds.cpp`, `syn-early-reads.patch`, `bucket-early-exit.patch` |
| [dense-gates](dense-gates.md) | `closing_sockets.cpp`, `dense-look-ahead.patch` |
| [xdp](xdp.md) | `usual-segment.patch` |
| [unconfirmed-boots](unconfirmed-boots.md) | `unconfirmed-boots-wait.patch` |
| [firewall_on_a_second_service_goes_unseen](bugs/firewall_on_a_second_service_goes_unseen.md) | `firewall-of-every-service.patch` |
| [reply-paths](reply-paths.md) | `probe-back-off.patch` |
| [congestion](paths/congestion.md) | `remedies-off.patch` |
| [measured-paths](measured-paths.md) | `stateless-paths.patch`, `reordering.py`, `reordering.toml` |
| [wills](wills.md) | `dense_will.cpp` |
| [handshake/shared-cookie](handshake/shared-cookie.md) | `shared_cookie.py` |
| [resets/pace](resets/pace.md) | `redial_pace.py` |
| [resets/passes](resets/passes.md) | `last-clients.toml` |
