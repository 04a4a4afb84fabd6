# Leads about a backend's host

Each was a suspicion, an admitted limit or an old report. "Read" means that nothing was run for it.

| Lead | Outcome |
| --- | --- |
| Every socket was spliced on Debian's 6.12 | Fixed: it was AppArmor's hook. Four `GateKernel` cases that failed there now pass. See [who-makes-the-socket.md](../who-makes-the-socket.md) |
| A splice takes reordering for loss, or BBR crawls | Not shown. Both would follow from the kernel timing the gate's handshake, and `GateSplice.TheLeastRoundTripIsThePhones` shows that it does not. It does if a firewall drops only the second SYN (read) |
| A server with BBR waits 4 s for its first reply | Not seen in any spliced test, and those ran with BBR. It was not looked for on a slow or lossy path |
| A reverse-path rule drops every phone while health passes | Health does not pass. See [reverse_path_rule_drops_phones.md](reverse_path_rule_drops_phones.md) |
| A limit on SYNs counts each phone twice | Open. Linux's source has no other way to withhold the round trip. Showing the host the phone's own SYN as it comes would do, but a flood would then need a second kind of handshake |
| A gate whose process is down drops a new balancer's packets | Open, and not attempted. The programs cannot check a poll's signature. Taking a stranger's packet that fits a socket would let any host on the fleet's network pass for a balancer |
| Upgrading a 0.3.0 gate loses handshakes that its kernel gave up | Open, and not reached. It needs a reader of 0.3.0's files, and a third kind of cookie |
| Lookups and fragments wait for a dead gate's process | Stands, as docs/guarantees.md says. The drops after its return were not reached |
| With stamps off, 8% of first messages wait 0.2 s | Not reached |
| Health is ignored when all look ill | By design: the observer is then the likelier fault |
| A deadlocked acceptor is found only once a phone waits | No fix: until then it looks like a busy one (read) |
| The balancer's probe misjudges rules that name a device | Not reached |
| XDP has run only on veth, and stamps have met three clients. A firewall that limits a timestamp's speed is untried | Not reached: there was no such card, client or firewall |
| Forwarding on `hover0` drops advertised IPv6 routes | Stands: a program can ask for a route in no other way (read) |
| A rule that drops only SYNs is bypassed | Fixed by splices. See [firewall_syn_rule_bypassed.md](firewall_syn_rule_bypassed.md) |
| For 0.5 s after a firewall is loaded, handshakes are not shown to it | Fixed by splices: the hooks are read for each packet (read) |
| A REDIRECT passes for healthy | Fixed. See [local_redirect_passes_health.md](local_redirect_passes_health.md) and [redirect_to_same_port_resets_phones.md](redirect_to_same_port_resets_phones.md) |
| A connected phone waits while its server is not listening, where Linux resets it | Stands: it is served if the server comes back (read) |
| Replies routed by a mark, and VRFs | A mark is not followed, but no longer takes replies round the gate: see [earlier_mark_rule_skips_gate.md](earlier_mark_rule_skips_gate.md). VRFs, VLANs and bonds were not reached |
| A first census with no `[service]`; a fleet's device that is down; no early check for `tcp_diag`; a full queue between two SYNs; a storm on a small backlog | Not reached |

## Two tests that each failed once

Neither failed again, with both engines, at a load of 10 to 250 on 32 cores. No output of either failure was kept, so the causes are guesses.

| Test | Runs | Guess |
| --- | --- | --- |
| `test_a_server_undoes_a_timeout_that_was_needless` | 400 | A real loss before the test's own leaves a threshold that no undo removes |
| `test_a_window_that_opens_is_heard_of` | 120, and over 400 with the gate left alone | A phone that drops a segment as its window shuts leaves the server on its retransmission timer, and the test waits for the persist timer |

The second guess can be forced. With phones that shrink their buffers, four servers of four stayed on the retransmission timer, with the window shut, and the test would have waited in vain.
It now waits for either timer. The first guess did not hold when it was forced: an earlier timeout was undone too, and left no threshold. That failure is still unexplained.
