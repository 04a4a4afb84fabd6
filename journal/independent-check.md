# The independent check

It was made from the documents alone, by models that had read neither the product nor the lab.
[The manual](../tests/independent/README.md) lists the promises and the rule that checks each. This page has the check of 0.3.0,
and then [that of 0.2.0](#the-check-of-020).

## On the final commit

On 75c640d, 12 trials with new seeds made 851,203 connections, 17,794 of them streams, through 2,031 faults.
5 passed every rule. The checker was not changed during them. [The causes](#what-it-found) are described below.

| Promise | Evidence | Breaches |
| --- | --- | --- |
| 1 | 1,938,469 answers. No connection that one server alone had accepted was reset or given a wrong byte | 42 connections were accepted by two servers (*cookie*); both answered 19, and one phone read the wrong answer. 905 handshakes were lost on gates that lost their state, of which the rules excuse 813. 853 connections waited over 10 s, 828 of them in one trial, in which 173 phones also took over 10 s to connect (*slow router*) |
| 2 | 133 drains waited for, and 27,575 connections closed at a deadline, the latest 8.9 s after it | None |
| 3 | 22,637 phones sent after their backend's crash | 5 segments of two connections reached another host, and none its kernel (*window*) |
| 4 | 664 changes, none lost. An old set was last used 0.23 s after one was acknowledged, or 2.3 s after its first use by a balancer's peers if it was cut off | None |
| 5 | 77 shares, the worst 3.8% off | None |

The taps that look for strays missed 2,345 packets, so a stray could have gone unseen.

| Commit | Seed | Engine | Stamps | Flags | Connections | Faults | Lost | Breaches | Causes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 75c640d | 1951494688 | xdp | off | floods, rtt 100, loss 0.02, drag 20 | 69,627 | 97 | 191 | twice 2 | cookie |
| 75c640d | 1750683031 | udp | on | gates, rtt 60, loss 0.02, drag 40 | 76,886 | 146 | 0 | pass |  |
| 75c640d | 3314474943 | xdp | switch | rtt 100, loss 0.02 | 73,065 | 202 | 3 | stay 1, strays 3 | state; window |
| 75c640d | 2182565644 | udp | on | floods, rtt 1015 | 68,908 | 98 | 512 | twice 38, waits 25, other kernel 1, halts 1, outage waits 4, tries 1, resets 2 | cookie; overload |
| 75c640d | 1435379185 | udp | switch | rtt 60, loss 0.01 | 68,475 | 204 | 8 | strays 2 | window |
| 75c640d | 1743044102 | xdp | on | deploys, rtt 100, loss 0.01 | 72,919 | 155 | 0 | bytes 1, twice 1 | cookie |
| 75c640d | 3440906242 | udp | off | rtt 200, loss 0.01 | 68,938 | 213 | 73 | pass |  |
| 75c640d | 2726166863 | xdp | switch | gates, rtt 200, loss 0.01 | 76,046 | 130 | 0 | stay 1, heard 1 | vanished |
| 75c640d | 4204856602 | xdp | on |  | 67,842 | 214 | 21 | pass |  |
| 75c640d | 363946173 | udp | on |  | 68,459 | 215 | 1 | pass |  |
| 75c640d | 1982825701 | udp | off | deploys, rtt 30 | 71,076 | 150 | 0 | pass |  |
| 75c640d | 3369079804 | xdp | off | rtt 30 | 68,962 | 207 | 4 | stay 90, twice 1, waits 828, connect 173, halts 26, tries 430, heard 4368 | slow router; state; cookie |

## The review of the rules

The last checker changed its rules after seeing failures, so a new one reviewed each change. The test was whether a rule is still as
strict as the promises and the documents.

| Change | Verdict |
| --- | --- |
| A double accept is set apart if the cookies were the same (f92d760) | **Reverted.** The documents excuse it, but promise 1 does not |
| A lost try is excused for 1 s after a gate is back, or 2 s without its state (d89231d) | **Reverted** to 0.25 s. No document gives that grace |
| Any loss between the phones and the fleet is the lab's router's (fc0f18f) | **Narrowed.** It would have hidden balancers that all withdrew. The router does drop in the final check's burst, so a loss is excused only when the kernel counted an overflow of its queues |
| The outage of any backend that had the SYN explains a handshake's loss (d16d307) | **Narrowed** to backends that offered the number that the phone took |
| A killed balancer explains losses for 1 s (110d08a) | **Narrowed** to 0.55 s: three hellos, and a queue |
| Only a handshake's first segment need get through (8417813) | **Reverted.** The documents say "when that phone is heard", and the gate now does so |
| A dragged handshake is excused by a flood at any time, if its gate lost its state (24988a8) | Accepted, as documented. But a later loss of state could hide a failed revival, so `heard_handshakes_finish` is new |
| An abort is due when the gate is back (2fe48f2) | Accepted: it is stricter than 0.2.0's rule. The documents ask more of a shortcut in the kernel, which is not checked |
| A fake SYN may draw nine packets, and two for each start (8acf5ae) | Accepted. It is the documents' bound, and no promise sets one |
| A revival's FIN is no stray (5a9ac09) | Accepted. It is one exact number, on a kernel that had the SYN, and a forwarded FIN still shows at the host |
| Four of the six gates in `--faults floods` keep their state (fc0f18f) | Accepted. Less is excused on those, and two still lose it |

Three older exemptions were looser than the lab's definitions, and went. A crash of all controllers restarted the 3 s of propagation,
and so did a lag. And a draining gate got 3 s on the product's own word that it was `unconfirmed`; now a fault must explain that.
The allowances for a stalled machine stay. 20 of the trials below had a stall or a held lock, of 4.3 s in all at most.

The promises that had no trial were a deploy that restarts the host, a drain that the controllers cannot deliver, a backend
that is cut from every balancer, and a split control plane. `--faults deploys` has them.

The reviewer also loosened rules after failures, all before the trials on b9f53ba:

- A fake SYN may draw more after its backend returns from a deadline, as [floods.md](../docs/floods.md) now says.
- A balancer that needs a detour has 2 s to find one to a gate that has just come back. That is part of the grace reverted above.
- Four mistakes were mended, which the table of trials marks *checker*. A fifth failed one of `make test`'s trials: a RST's lost challenge
  was looked for at the end of a later outage.

Someone else then reviewed those changes, and three were tightened before the trials on 395df2c. `--wait` had been run again after any
failure, and now is only if no controller answered. Any number of fake flows could draw a packet every 16 s, and now only about as many as a gate has
places for; a forced removal is no longer a return. And a cut from every balancer, which counts as an outage, had also earned an `unconfirmed`
gate its 3 s and delayed when a server's RST was due, though it cuts neither path.

The last checker's own trials of 0.3.0 were not written down, and their records are lost. It reported, **unverified**: 18 double
accepts, of which 15 were shown to be the shared cookie secret and 3 had the same cookie with both servers answering; waits of 12 to 14 s
from faults and TCP's backoff; and 72 handshakes lost when a gate lost its state in a flood.

## What it found

The names are those of the last column in the tables of trials.

| Cause | What happens | Outcome |
| --- | --- | --- |
| crossing | A repeated SYN crosses a cookie's ACK. The gate ended the kernel's new handshake, but the phone's ACK and data died with it, and the server accepted only on the next try, 3 s later | Fixed in d7b101a |
| rebuilt | A gate with a stale handshake rebuilt each RST that a lookup asked about, and gave it to its kernel: 40 times for one connection of a crashed backend. Seen in one of `make test`'s trials on c64b10f | Fixed in 639391b |
| third number | A SYN is repeated twice before the ACK comes, across the minute at which Linux changes its cookies. The gate forgot the first number, and the phone hung for good: 111 in one trial whose round trips had grown to 3 s | Fixed in 0a74b44 and 395df2c. Not seen in five later trials with floods and round trips of a second or more |
| draw | A fake SYN drew 10 to 12 packets, when its backend came back from a drain's deadline | The documents' bound was raised |
| cookie | The lab's hosts share a SYN cookie secret. A repeated SYN draws the same number from a second backend, and the phone's ACK fits both. Either or both accept, get the data and answer. Phones have read the wrong server's answer, been reset, and had the wrong window scale | Documented; against promise 1. Hosts with kernels of their own were not tried |
| state | A gate loses its state, and its kernel has no memory of a handshake either. The phone, which thinks itself connected, hangs or is reset. The commonest cases are excused, and counted under *Lost* | Documented; against promise 1 as the phone sees it |
| backoff | Two or three of TCP's tries each meet a balancer's fault, and a phone without timestamps waits over 10 s | Documented; the lab would count it as broken |
| window | A phone is silent from before stamps were switched on, and its backend crashes. Its old timestamp names another backend, whose host gets the packet and bounces it. This was 50 s after the crash | Documented; against promise 3 |
| abort | A gate with `--interface` loses its state and is killed again 52 ms after its start. A server's abort in that outage never reaches the phone | Open |
| unasked | A gate came back twice with its state, in a flood, and did not ask a silent phone on a reused port for its ACK | Probably the limit of 5,000 a second; not shown |
| stale | With `--interface`, a server aborts during or just after its gate's outage, and the phone lacks the last bytes, so it challenges the RST. The restarted gate's own RST has an old position, and the phone is never told | Open |
| late | A handshake with two SYN-ACK numbers meets a restart of its gate. In the cases that were read, the gate dropped a bare ACK, and the server accepted at the phone's next try, about 4 s later | Open; a delay only |
| vanished | With no flood and no cookie, a kernel no longer had a handshake 4 s after its SYN. Its gate was down meanwhile and lost its state, and the phone hung | **Unexplained** |
| waiting | One fake SYN drew a packet every 16 s, from a gate that had kept its state | Unexplained |
| slow router | In one ordinary trial, packets spent up to 11 s between the phones and the router's output, for about 90 s. Each of its 90 lost handshakes had a gate that lost its state. Only a few of its other breaches were read | **Unexplained.** The delay is ahead of the balancers, but with XDP the fleet's work may share the router's CPU. Other load on its cores was not measured. Its captures hold no more packets than another trial's, so nothing looped. Run once more to look for the cause, the seed passed with a longest wait of 4.6 s; a seed does not fix the interleaving, so the failure stands |
| challenge | A phone's RST follows a lost segment, and the server's challenge goes to the next phone on that port | TCP's own |
| router | The lab's router drops packets in the final check's burst | The lab's; now measured |
| overload | With floods and round trips of a second or more, the lab's router falls seconds behind and drops packets, most of all with XDP. Waits reach tens of seconds, and RSTs are lost. Some of the losses, last seen on their way to it, fall outside a counted overflow | Put down to the lab's four cores; not rerun on more |

`hover status` also showed a controller as ready for over a second after it was killed. [operations.md](../docs/operations.md) now says that it lags.

## How often two servers accept

Over every trial of 0.3.0 on this page. The captures show the same cookie from both kernels in 904 of the 904.

| Faults | Trials | Connections | Accepted twice | One in | Answered by both |
| --- | --- | --- | --- | --- | --- |
| No floods (`gates`) | 21 | 1,547,638 | 0 |  | 0 |
| Some floods (`all`, `deploys`) | 68 | 4,778,896 | 4 | 1,200,000 | 1 |
| SYN floods most of the time | 18 | 1,255,416 | 32 | 39,000 | 2 |
| The same, with every SYN repeated (rtt 1015 or 1500) | 13 | 898,786 | 868 | 1,000 | 382 |
| All | 120 | 8,480,736 | 904 | 9,400 | 385 |

## The trials before the final commit

Each had a new random seed, 100 s of faults and four cores of a 32-core AMD EPYC virtual machine. Two of them shared those, and builds and the reading of records sometimes ran on them too. A row gives the verdict of the rules
as they then stood. Where a rule had many breaches, the causes are from a sample of their stories. *Lost* counts the handshakes that a gate's loss of state excuses, and is blank where they were not yet counted.

| Commit | Seed | Engine | Stamps | Flags | Connections | Faults | Lost | Breaches | Causes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 5a9ac09 | 907176430 | xdp | on |  | 73,190 | 223 |  | waits 1 | backoff |
| 5a9ac09 | 1548576657 | udp | switch | rtt 60, loss 0.01 | 72,586 | 212 |  | floods 2 | draw |
| 5a9ac09 | 3783678464 | xdp | on | deploys, rtt 30 | 74,331 | 157 |  | drains 1349, empty 1305 | checker: a crashed server was thought to hold on |
| 5a9ac09 | 1421251384 | xdp | off | floods, rtt 100, loss 0.02, drag 20 | 68,544 | 98 |  | twice 3 | cookie |
| 5a9ac09 | 4232019352 | udp | off |  | 69,759 | 222 |  | tries 1 | checker: a packet was held until after the abort |
| 5a9ac09 | 519988501 | xdp | switch | rtt 100, loss 0.02 | 69,299 | 196 |  | tries 1 | router |
| 5a9ac09 | 988531864 | udp | on | gates, rtt 40, loss 0.02, drag 80 | 78,025 | 150 |  | pass |  |
| 5a9ac09 | 1703353466 | udp | switch | deploys, rtt 80, loss 0.01 | 69,050 | 150 |  | strays 6 | window |
| 5a9ac09 | 235987970 | udp | on | floods, rtt 1015 | 70,404 | 100 |  | twice 42, other kernel 3, whole 2, halts 1, tries 536, heard 19 | cookie; crossing; router (535), and one try not traced |
| 5a9ac09 | 196341002 | xdp | switch | gates, rtt 60, drag 40 | 73,209 | 140 |  | pass |  |
| 5a9ac09 | 397552092 | xdp | on | floods, rtt 1015 | 72,664 | 98 |  | bytes 1, twice 6, waits 1, tries 1155, heard 16 | cookie; crossing; router |
| 5a9ac09 | 834156179 | xdp | off | rtt 200, loss 0.01 | 67,619 | 219 |  | pass |  |
| 5a9ac09 | 46423898 | udp | on | rtt 20 | 70,617 | 214 |  | pass |  |
| 5a9ac09 | 98382608 | udp | off | floods, rtt 100, loss 0.02, drag 20 | 69,998 | 99 |  | twice 4, tries 3, floods 3 | cookie; router; draw |
| 5a9ac09 | 79511987 | xdp | switch | deploys, rtt 150, loss 0.02, drag 30 | 69,944 | 149 |  | terms 1, tries 25 | cookie; router |
| 5a9ac09 | 356132031 | udp | off | gates, rtt 100, loss 0.03, drag 40 | 71,791 | 140 |  | pass |  |
| 5a9ac09 | 2433186690 | xdp | on | gates, drag 80 | 73,974 | 147 |  | resets 1 | abort |
| 5a9ac09 | 3562713944 | udp | off | deploys | 71,461 | 154 |  | pass |  |
| 5a9ac09 | 1099563617 | xdp | switch | floods, rtt 50, drag 40 | 71,098 | 87 | 54 | pass |  |
| 5a9ac09 | 4018489708 | xdp | on | rtt 100, loss 0.03 | 68,983 | 222 | 13 | pass |  |
| 5a9ac09 | 2897428092 | udp | switch | rtt 300, drag 30 | 74,416 | 210 | 11 | waits 1, halts 1, floods 3 | backoff; draw |
| 5a9ac09 | 3514073564 | udp | on |  | 69,629 | 222 | 0 | pass |  |
| 5a9ac09 | 1219700870 | udp | on | floods, rtt 200, loss 0.02 | 72,635 | 95 | 170 | pass |  |
| 5a9ac09 | 3005092818 | udp | on | deploys, rtt 200, loss 0.02 | 69,970 | 157 | 0 | pass |  |
| 5a9ac09 | 580097215 | xdp | off | gates, rtt 200, loss 0.02, drag 20 | 72,152 | 146 | 0 | pass |  |
| 5a9ac09 | 3741856050 | xdp | switch |  | 72,143 | 213 | 0 | waits 1 | backoff |
| 5a9ac09 | 3827636988 | udp | switch | gates, rtt 100 | 73,424 | 129 | 0 | pass |  |
| 5a9ac09 | 1214238720 | xdp | off | floods | 69,783 | 96 | 9 | pass |  |
| c64b10f | 2960754202 | udp | on |  | 73,145 | 221 | 0 | drains 1 | checker: `--wait` found no quorum for 5 s, and was not run again |
| c64b10f | 2001870846 | xdp | on | floods, rtt 300, loss 0.02, drag 20 | 70,038 | 99 | 99 | pass |  |
| c64b10f | 1918807492 | udp | switch | gates, rtt 60, loss 0.02, drag 40 | 70,207 | 138 | 0 | pass |  |
| c64b10f | 2475562734 | xdp | off | deploys, rtt 60, loss 0.01 | 70,223 | 152 | 0 | pass |  |
| c64b10f | 830931752 | xdp | switch | rtt 50, loss 0.01 | 68,622 | 214 | 11 | twice 1, tries 1, heard 1 | cookie; state; checker: a detour to a gate just back |
| c64b10f | 3768985307 | udp | off | floods, rtt 30, drag 60 | 69,239 | 101 | 69 | pass |  |
| c64b10f | 1070189371 | udp | switch | deploys, rtt 20 | 72,055 | 150 | 0 | pass |  |
| c64b10f | 2830009288 | udp | off | rtt 150, loss 0.02, drag 20 | 68,280 | 215 | 63 | resets 1 | checker: another handshake's RST was taken for the abort |
| c64b10f | 410489316 | xdp | on | gates, rtt 200, loss 0.03, drag 80 | 74,464 | 149 | 0 | stay 1, heard 1, resets 1 | state; challenge |
| c64b10f | 1882557817 | xdp | off | floods, rtt 1015 | 68,579 | 98 | 562 | bytes 1, twice 31, waits 1, tries 1, heard 14 | cookie; crossing; state |
| c64b10f | 1579969406 | xdp | on | deploys | 71,932 | 155 | 0 | pass |  |
| c64b10f | 2887326651 | udp | switch | rtt 100, loss 0.01 | 73,006 | 199 | 1 | pass |  |
| c64b10f | 1624624975 | udp | on | gates, rtt 1015 | 69,612 | 136 | 0 | pass |  |
| 13da1a6 | 3053706400 | xdp | off |  | 68,510 | 217 | 2 | pass |  |
| 13da1a6 | 103008750 | xdp | switch | gates, rtt 30, loss 0.01 | 76,470 | 140 | 0 | pass |  |
| 13da1a6 | 4004869279 | udp | on | rtt 40 | 73,149 | 209 | 1 | pass |  |
| c64b10f | 678037925 | udp | on | floods, rtt 100, loss 0.01, drag 30 | 72,839 | 101 | 68 | stay 1, twice 5, waits 1, heard 1 | cookie; state, and unasked |
| 13da1a6 | 4018209958 | udp | off | deploys, rtt 300, loss 0.03 | 68,770 | 153 | 0 | pass |  |
| 13da1a6 | 3977519186 | xdp | switch | rtt 300, loss 0.02 | 66,949 | 210 | 27 | stay 1 | state |
| c64b10f | 3624418660 | xdp | on | rtt 20, drag 60 | 69,726 | 214 | 54 | pass |  |
| 13da1a6 | 3972432838 | xdp | on |  | 72,036 | 222 | 1 | pass |  |
| 13da1a6 | 548512059 | udp | on | floods, rtt 1015 | 67,641 | 95 | 190 | twice 18, other kernel 8, resets 1 | cookie; challenge |
| 13da1a6 | 1336890463 | udp | on |  | 69,755 | 227 | 0 | pass |  |
| 13da1a6 | 1285354100 | xdp | off | floods, rtt 100, loss 0.02, drag 20 | 69,202 | 96 | 53 | twice 2 | cookie |
| 13da1a6 | 1996721032 | xdp | on | deploys, rtt 100, loss 0.01 | 68,451 | 159 | 0 | pass |  |
| 13da1a6 | 1414439088 | udp | switch | rtt 30 | 70,489 | 217 | 0 | pass |  |
| 13da1a6 | 424131980 | udp | off | rtt 60, loss 0.01 | 68,642 | 219 | 8 | twice 1 | cookie |
| 13da1a6 | 2118201746 | udp | on | gates, rtt 100, loss 0.02, drag 80 | 71,669 | 140 | 0 | pass |  |
| 13da1a6 | 1459977748 | xdp | switch | floods, rtt 40, loss 0.01, drag 40 | 69,733 | 88 | 54 | twice 4 | cookie |
| b9f53ba | 2845141536 | udp | on | deploys | 68,105 | 152 | 0 | pass |  |
| b9f53ba | 987965060 | xdp | switch | rtt 20 | 68,162 | 208 | 1 | stay 1 | state |
| 13da1a6 | 2338416189 | xdp | on | floods, rtt 1015 | 67,873 | 98 | 515 | bytes 3, twice 47, waits 1092, other kernel 13, halts 45, tries 655, heard 1, resets 8 | overload; cookie; one lost try and one late accept not traced |
| b9f53ba | 1988080358 | udp | on |  | 68,989 | 226 | 0 | pass |  |
| b9f53ba | 3915251457 | udp | switch | gates, rtt 60, loss 0.02, drag 40 | 75,424 | 142 | 0 | pass |  |
| b9f53ba | 1226920500 | xdp | off | rtt 60, loss 0.01 | 70,492 | 222 | 10 | pass |  |
| b9f53ba | 1278538838 | udp | switch | floods, rtt 50, loss 0.01 | 70,590 | 88 | 9 | twice 1 | cookie |
| b9f53ba | 3324336915 | xdp | on | floods, rtt 150, loss 0.02, drag 20 | 71,382 | 100 | 47 | stay 1, twice 3, waits 1, heard 1 | state; cookie |
| b9f53ba | 2769848639 | xdp | switch | deploys, rtt 40 | 70,964 | 151 | 0 | pass |  |
| b9f53ba | 2721117327 | udp | off | rtt 20 | 68,253 | 223 | 3 | stay 1 | state |
| b9f53ba | 1057255657 | xdp | on |  | 69,162 | 216 | 0 | pass |  |
| b9f53ba | 1063668943 | xdp | on | gates, drag 80 | 74,568 | 143 | 0 | stay 2, heard 1 | state |
| b9f53ba | 521831779 | udp | off | rtt 100, loss 0.02 | 67,766 | 216 | 71 | stay 1, heard 1 | state |
| b9f53ba | 4237951158 | udp | on | deploys, rtt 100, loss 0.01 | 67,882 | 153 | 0 | pass |  |
| b9f53ba | 781078710 | xdp | off | gates, rtt 100, loss 0.03, drag 40 | 71,217 | 146 | 0 | pass |  |
| b9f53ba | 704829233 | xdp | on | floods, rtt 1015 | 70,283 | 103 | 1181 | stay 115, bytes 4, twice 145, waits 1394, other kernel 9, halts 78, outage waits 37, tries 464, heard 119, resets 6 | third number (111); state (4); cookie; overload |
| b9f53ba | 1963423175 | xdp | off | deploys | 74,285 | 157 | 0 | pass |  |
| b9f53ba | 2896246366 | udp | off | floods, rtt 100, loss 0.02, drag 20 | 69,508 | 102 | 61 | twice 2 | cookie |
| b9f53ba | 3341595783 | udp | switch | rtt 200, loss 0.01, drag 30 | 69,681 | 211 | 11 | stay 1, waits 1, strays 3, heard 1 | state; window |
| b9f53ba | 3679272479 | xdp | switch | rtt 100, loss 0.03 | 68,757 | 210 | 1 | strays 7 | window |
| b9f53ba | 3646771936 | udp | on | rtt 30 | 69,887 | 220 | 7 | stay 1 | state |
| b9f53ba | 3601843901 | xdp | off | floods, rtt 30 | 69,089 | 101 | 33 | pass |  |
| b9f53ba | 2918074266 | udp | switch | deploys, rtt 60, loss 0.02, drag 20 | 71,117 | 152 | 0 | strays 6 | window |
| b9f53ba | 2651861246 | udp | on | gates, rtt 200, drag 80 | 76,854 | 140 | 0 | pass |  |
| b9f53ba | 1894381119 | xdp | on | rtt 60, loss 0.01 | 71,996 | 218 | 25 | pass |  |
| b9f53ba | 2776483350 | udp | on | floods, rtt 1500 | 73,136 | 100 | 1308 | stay 1, bytes 1, twice 68, waits 18, other kernel 14, halts 2, tries 1, heard 4 | state; cookie; overload; late |
| b9f53ba | 1249852807 | xdp | off | floods, rtt 1500 | 66,553 | 96 | 255 | stay 5, bytes 3, twice 182, waits 3868, other kernel 23, whole 2, halts 189, outage waits 9, tries 686, heard 6, resets 20, floods 1 | third number (4); state; cookie; overload; waiting; a stream was still flowing at the end |
| 0a74b44 | 2014585844 | xdp | on |  | 68,475 | 215 | 3 | pass |  |
| 0a74b44 | 778860791 | udp | on | floods, rtt 1500 | 67,403 | 100 | 756 | stay 3, twice 67, waits 15, other kernel 15, whole 2, tries 16, heard 5, counts 4 | state; cookie; overload; late; one lost try, and a count that was 1 or 2 too high for 4 s, not traced |
| 0a74b44 | 2211240357 | xdp | on | floods, rtt 1015 | 66,960 | 96 | 1091 | stay 8, bytes 3, twice 124, waits 741, other kernel 8, halts 28, tries 323, heard 11, resets 5 | state; cookie; overload; late |
| 0a74b44 | 4159359858 | udp | switch | rtt 60, loss 0.01 | 68,378 | 204 | 0 | stay 1, strays 1 | state; window |
| 0a74b44 | 881091251 | udp | off | floods, rtt 1500 | 68,453 | 102 | 737 | stay 1, twice 17, waits 157, tries 115 | cookie; overload |
| 0a74b44 | 3700256601 | xdp | switch | deploys, rtt 100, loss 0.01 | 73,276 | 141 | 0 | pass |  |
| 0a74b44 | 2264573123 | udp | on |  | 71,546 | 213 | 0 | pass |  |
| 0a74b44 | 1819162908 | udp | on | gates, rtt 60, loss 0.02, drag 40 | 67,711 | 141 | 0 | pass |  |
| 0a74b44 | 328620979 | xdp | off | rtt 100, loss 0.02 | 68,365 | 211 | 14 | stay 1, heard 1 | state |
| 0a74b44 | 4194609637 | udp | off | deploys, rtt 30 | 68,279 | 154 | 0 | pass |  |
| 0a74b44 | 1215854950 | xdp | off | floods, rtt 100, loss 0.02, drag 20 | 68,780 | 97 | 79 | twice 3, resets 1 | cookie; stale |
| 0a74b44 | 794558891 | xdp | switch | gates, rtt 200, loss 0.01 | 74,118 | 132 | 0 | pass |  |
| 395df2c | 3506156536 | xdp | on |  | 70,941 | 214 | 6 | pass |  |
| 395df2c | 4067503286 | udp | switch | rtt 60, loss 0.01 | 70,244 | 205 | 22 | pass |  |
| 395df2c | 577090630 | udp | on | floods, rtt 1500 | 69,929 | 91 | 199 | twice 83, waits 13, other kernel 28, whole 2, tries 11, heard 2, resets 2 | cookie; overload; late |
| 395df2c | 325149757 | xdp | off | floods, rtt 100, loss 0.02, drag 20 | 67,078 | 99 | 163 | twice 2, tries 1 | cookie; overload |
| 395df2c | 4050679341 | xdp | switch | deploys, rtt 100, loss 0.01 | 71,499 | 147 | 0 | pass |  |
| 395df2c | 3037523198 | udp | on |  | 72,411 | 209 | 3 | pass |  |
| 395df2c | 3504606710 | udp | on | gates, rtt 60, loss 0.02, drag 40 | 74,174 | 149 | 0 | pass |  |
| 395df2c | 1014806032 | xdp | off | rtt 100, loss 0.02 | 71,954 | 219 | 15 | pass |  |
| 395df2c | 2514182608 | udp | off | deploys, rtt 30 | 71,173 | 153 | 0 | pass |  |
| 395df2c | 2356659938 | xdp | switch | gates, rtt 200, loss 0.01 | 75,643 | 142 | 0 | resets 1 | stale |
| 395df2c | 957421148 | udp | switch | floods, rtt 50 | 66,253 | 91 | 62 | twice 1 | cookie |
| 395df2c | 1069102663 | xdp | on | rtt 30 | 70,384 | 209 | 1 | pass |  |

`make test`'s own trial (seed 1, 40 s) ran six times on two cores. Both runs on c64b10f failed, one by *rebuilt* and one by the checker's
fifth mistake. Both on 13da1a6 passed, and both on 75c640d.

## The check of 0.2.0

The outcomes are as they stood at that release.

### What the earlier check lacked

Its rules matched the five promises, and three new seeds and its one failing seed all passed. But it sent only short messages,
lost no packets, never stopped or paused a gate alone, and so hardly touched the shortcut. Its taps had three blind spots: they
sat behind the TC filters, took a gate's probes for phones' SYNs, and judged no stray on a reused port.

So it gained streams, loss, dragged handshakes, harried gates and eight rules. The loss is its own and not the lab's, because a
wait is excused only if one of that connection's packets was lost, and the lab does not say which it lost.

### What it found

| Finding | Seeds | Outcome |
| --- | --- | --- |
| A gate that lost its state lost its kernel's unfinished handshakes. Phones hung or were reset, ordinary ones too | 339492583, 3187683294, 4088304374, 2520039518, 962389957 | Fixed in 6c30279 |
| The same, late in the kernel's 63 s | 1042744462 | Narrowed in fb122cb; the rest is documented |
| A cookie revived a connection that a deadline had closed, and the gate did not count it | 2520039518 | Fixed in 3d85144 |
| A repeated SYN under a flood reset a new connection | 962389957 | Fixed in d005a1d |
| After a start with no state, 48 of 200 connections were on the shortcut, and all only after about 30 s | 3121269319 | Fixed by d31245e |
| A crashed backend's packets reached another host, after stamps were switched on | 1867312667, 3107090866 | Documented |
| The same with stamps off, when two backends had answered one SYN with cookies | 965024387 | Open. Probably the lab's doing, since its hosts share a cookie secret |
| A handshake is lost if its gate is down for most of a flooded kernel's 7 s: up to 117 in a trial | many | Documented |
| Handshakes whose phones went to another backend fill a gate's 32 places, and a real one is reset | 4032826130 | Within the documented number |
| Timestamps go back after a gate loses its state, and once stalled a push for 2 s | 3187683294 | Documented |
| They went back on a kept disk, when the gate was killed just after `stamps off` | 2469173771, 3107090866 | Open. No wait passed its limit |
| An abort just after a gate's outage is never told to the phone | 339492583, 2440855376, 4111806405 | Documented |

### The widest check

On 38a8238, 32 trials made 1,974,362 connections, 41,388 of them streams, through 5,268 faults. 13 trials
passed every rule. Six seeds were new, and the rest had failed before. No accepted connection was reset or given a wrong byte.
One later change to the product, in the BFD link (76d4ca3), was followed only by seed 3030338321 and `make test`'s two
trials, on 98a1861. They passed.

Three to five trials shared 9 cores of a busy 32-core AMD EPYC virtual machine, and starved them. *Stalled* is the time for
which the checker's own thread was not woken. The waits and the lost RSTs may be due to that, but none was rerun to find out.

| Rule | What failed |
| --- | --- |
| twice | Five connections were accepted by two servers (826975236, 3635183990, 4279937289), though each phone was answered by one only. Each time a repeated SYN drew a cookie from both. Linux has one cookie secret for all namespaces, so the ACK was good at both. Separate hosts were not tried |
| whole | Four streams did not end, all on gates that kept failing. **Open:** in 2342582985 and 4279937289 the phone had half-closed, the server wrote and closed, and the last 12,000 and 69,106 bytes never came. In 962389957 a phone's FIN never came. TCP may have given up: with a timeout of 0.44 s, every try of the first falls in an outage (calculated). Small copies passed, so a fault in the gate is neither shown nor ruled out. In 3635183990 an upload was still crawling at the end |
| strays | In 2469173771, two segments of one connection reached another host, after stamps were switched on |
| timestamps | In 3107090866 they went back on a kept disk. The gate was killed between `stamps off` and `stamps on` |
| stay | 150 handshakes that no server accepted, 144 of them in a flood's 7 s. One of 2520039518 was reset after 0.9 s, in a flood but with no gate's fault, and was not traced |
| waits, halts | Messages waited up to 25 s, and a stream halted for 23 s. A lost handshake of a silent phone counts here too |
| resets | A RST from a server or a deadline did not reach the phone, some with no outage or loss near it |

The other names in the tables are short for the manual's rules. `gates` is `--faults gates`.

| Commit | Seed | Engine | Stamps | Flags | Connections | Faults | Stalled, s | Breaches |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 38a8238 | 1248856542 | xdp | on | 100 s, rtt 30 | 49,517 | 194 | 7.3 | pass |
| 38a8238 | 2342582985 | udp | on | 100 s | 54,011 | 191 | 8.5 | whole 1 |
| 38a8238 | 3637091554 | xdp | switch | 100 s, rtt 60, loss 0.02, drag 40, gates | 59,136 | 132 | 3.3 | waits 1 |
| 38a8238 | 2488218726 | udp | switch | 100 s, rtt 60, loss 0.02, drag 40, gates | 66,580 | 125 | 3.9 | stay 1, resets 1 |
| 38a8238 | 3464861798 | xdp | off | 100 s, loss 0.01 | 61,202 | 203 | 2.7 | pass |
| 38a8238 | 674101309 | udp | off | 100 s, rtt 100, loss 0.01 | 71,243 | 208 | 5.2 | stay 1 |
| 38a8238 | 978859079 | xdp | switch | 40 s, rtt 100 | 31,705 | 87 | 0.6 | pass |
| 38a8238 | 1867312667 | udp | switch | 40 s, rtt 50, loss 0.01 | 32,552 | 84 | 0.0 | stay 1 |
| 38a8238 | 3121269319 | xdp | on | 40 s, gates | 48,787 | 84 | 1.7 | pass |
| 38a8238 | 3187683294 | xdp | switch | 100 s, drag 80, gates | 74,027 | 131 | 5.4 | pass |
| 38a8238 | 339492583 | xdp | on | 100 s, drag 80, gates | 71,340 | 144 | 4.7 | pass |
| 38a8238 | 3796042711 | udp | switch | 100 s, rtt 100, gates | 68,521 | 130 | 2.5 | pass |
| 38a8238 | 1892830973 | xdp | switch | 100 s, rtt 40, loss 0.02, gates | 71,445 | 128 | 18.0 | resets 3 |
| 38a8238 | 4271520145 | udp | off | 100 s, loss 0.01 | 70,882 | 205 | 18.5 | pass |
| 38a8238 | 4088304374 | xdp | switch | 100 s, rtt 30 | 59,824 | 189 | 5.5 | pass |
| 38a8238 | 2520039518 | xdp | on | 100 s, rtt 100, loss 0.02 | 53,422 | 197 | 1.1 | stay 1, waits 10, halts 2, resets 2 |
| 38a8238 | 962389957 | udp | on | 100 s, rtt 200 | 58,913 | 195 | 7.9 | stay 1, whole 1 |
| 38a8238 | 2440855376 | xdp | off | 100 s, rtt 60, loss 0.03, gates | 63,475 | 141 | 4.0 | waits 6, resets 2 |
| 38a8238 | 837612132 | xdp | off | 100 s | 54,853 | 203 | 2.7 | pass |
| 38a8238 | 2876114420 | xdp | switch | 100 s, rtt 100, drag 80, gates | 64,550 | 121 | 1.1 | pass |
| 38a8238 | 3119526431 | udp | switch | 100 s, rtt 150 | 72,852 | 203 | 4.1 | pass |
| 38a8238 | 1042744462 | udp | on | 100 s, rtt 20, loss 0.02, drag 80, gates | 69,940 | 136 | 8.8 | pass |
| 38a8238 | 4111806405 | udp | off | 100 s, rtt 100, loss 0.03, drag 40, gates | 68,475 | 136 | 4.9 | resets 1 |
| 38a8238 | 3635183990 | xdp | switch | 100 s, rtt 100, loss 0.03 | 65,570 | 188 | 9.2 | stay 117, twice 1, waits 8, whole 2, resets 3 |
| 38a8238 | 965024387 | xdp | off | 100 s, rtt 300 | 63,506 | 205 | 15.9 | stay 13, waits 85, halts 1 |
| 38a8238 | 2150879986 | xdp | on | 100 s | 55,014 | 192 | 1.7 | stay 4 |
| 38a8238 | 826975236 | xdp | off | 100 s, rtt 100, loss 0.01 | 55,353 | 198 | 0.6 | stay 10, twice 5, waits 29, halts 1, resets 9 |
| 38a8238 | 4279937289 | udp | on | 100 s | 59,970 | 189 | 1.9 | twice 2, whole 1 |
| 38a8238 | 4032826130 | udp | switch | 100 s, rtt 60, loss 0.02, drag 40, gates | 76,333 | 128 | 5.2 | resets 1 |
| 38a8238 | 3107090866 | xdp | switch | 100 s, rtt 30 | 67,429 | 196 | 3.6 | timestamps 70 |
| 38a8238 | 2469173771 | udp | switch | 100 s, rtt 30 | 69,841 | 196 | 1.0 | strays 2 |
| 38a8238 | 1427628897 | udp | off | 100 s, rtt 100, loss 0.01 | 64,094 | 209 | 2.2 | stay 1 |

### On the final code, with cores to spare

The product's author ran the checker, unchanged, once more after the last fix: six new seeds, and the two that had lost a stream's
tail. Each trial had four cores. They made 553,163 connections through 1,650 faults, and five of the eight passed every rule.
No accepted connection broke, none was accepted twice, and no packet strayed. Three handshakes were lost in a flood's 7 s, and
one server's abort was never told to its phone.

The two old seeds passed, which does not explain their failures: a seed does not fix the interleaving. In the record of
4279937289 the phone read its last byte 1.4 s before its gate's next outage, with 69,106 still to come, and we do not know why.

| Commit | Seed | Engine | Stamps | Flags | Connections | Faults | Stalled, s | Breaches |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 69a7fd9 | 2372184311 | xdp | on | 100 s | 67,963 | 200 | 1.3 | pass |
| 69a7fd9 | 4195679045 | udp | on | 100 s | 70,913 | 209 | 1.5 | pass |
| 69a7fd9 | 692158215 | xdp | off | 100 s, rtt 30 | 67,656 | 202 | 1.0 | stay 1 |
| 69a7fd9 | 708867316 | udp | off | 100 s, rtt 30 | 70,218 | 212 | 1.4 | pass |
| 69a7fd9 | 1021859969 | xdp | switch | 100 s, rtt 60, loss 0.01 | 68,701 | 209 | 1.5 | stay 1 |
| 69a7fd9 | 114054344 | udp | switch | 100 s, rtt 60, loss 0.01 | 70,234 | 209 | 1.3 | stay 1, resets 1 |
| 69a7fd9 | 2342582985 | udp | on | 100 s | 68,250 | 209 | 1.5 | pass |
| 69a7fd9 | 4279937289 | udp | on | 100 s | 69,228 | 200 | 1.9 | pass |

### The other trials

Each row gives the verdict of the checker as it then stood. These breaches were the checker's own mistakes, and it was mended:

- **strays** on 7ce85d7 and 6c30279, and some on d005a1d: a gate's probes, and the RST with which it ends its own handshake.
  The exception for that RST was reviewed by someone else.
- **other kernel:** a probe's sequence number was taken for the phone's.
- **drains:** the server of a half-closed stream did not notice its reset until its next write.
- **timestamps** before 7ce85d7, in part: a second backend's segments. The rest followed a loss of state, which is now counted
  and left to the rules on waits.
- **counts** in 2876114420: the gate had not been given its minute to notice a close.
- **resets** on a backend that had been removed by force.

The trials on fb122cb ran five at once.

| Commit | Seed | Engine | Stamps | Flags | Connections | Faults | Stalled, s | Breaches |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 600ce04 | 978859079 | xdp | switch | 40 s, rtt 100, old check | 33,958 | 81 | 0.0 | pass |
| 600ce04 | 3250511870 | udp | switch | 40 s, old check | 35,598 | 74 | 0.0 | pass |
| 600ce04 | 1651090696 | xdp | on | 100 s, old check | 68,552 | 185 | 0.0 | pass |
| 600ce04 | 3735750064 | udp | off | 100 s, rtt 100, old check | 66,404 | 204 | 0.5 | pass |
| 600ce04 | 3121269319 | xdp | on | 40 s, gates | 48,135 | 85 | 0.3 | timestamps 8, shortcut 1 |
| 600ce04 | 1867312667 | udp | switch | 40 s, rtt 50, loss 0.01 | 36,394 | 88 | 0.0 | strays 8, timestamps 365 |
| 600ce04 | 339492583 | xdp | on | 100 s, drag 80, gates | 74,426 | 147 | 1.5 | stay 11, waits 1, halts 1, resets 1, timestamps 7, shortcut 1 |
| 600ce04 | 3187683294 | xdp | switch | 100 s, drag 80, gates | 72,603 | 134 | 1.1 | stay 14, drains 1, outage waits 2, timestamps 31 |
| 600ce04 | 3796042711 | udp | switch | 100 s, rtt 100, gates | 72,891 | 134 | 1.2 | drains 1, timestamps 39 |
| d31245e | 1892830973 | xdp | switch | 100 s, rtt 40, loss 0.02, gates | 72,025 | 131 | 1.9 | timestamps 9 |
| d31245e | 1323664732 | xdp | on | 60 s, gates | 49,258 | 96 | 0.6 | pass |
| 7ce85d7 | 4271520145 | udp | off | 100 s, loss 0.01 | 68,091 | 214 | 0.6 | stay 1 |
| 7ce85d7 | 2520039518 | xdp | on | 100 s, rtt 100, loss 0.02 | 70,215 | 221 | 0.5 | stay 7 |
| 7ce85d7 | 4088304374 | xdp | switch | 100 s, rtt 30 | 70,921 | 206 | 0.3 | stay 20, strays 1 |
| 7ce85d7 | 962389957 | udp | on | 100 s, rtt 200 | 67,941 | 225 | 0.0 | stay 68, waits 2 |
| 7ce85d7 | 2440855376 | xdp | off | 100 s, rtt 60, loss 0.03, gates | 72,857 | 148 | 0.7 | resets 1 |
| 7ce85d7 | 837612132 | xdp | off | 100 s | 74,750 | 226 | 0.4 | stay 4, waits 1 |
| 6c30279 | 962389957 | udp | on | 100 s, rtt 200 | 69,650 | 215 | 0.4 | stay 3, strays 5 |
| 6c30279 | 4088304374 | xdp | switch | 100 s, rtt 30 | 67,533 | 197 | 0.7 | stay 7, waits 2, strays 78 |
| 6c30279 | 2876114420 | xdp | switch | 100 s, rtt 100, drag 80, gates | 68,744 | 128 | 0.7 | counts 1 |
| 6c30279 | 2520039518 | xdp | on | 100 s, rtt 100, loss 0.02 | 68,462 | 226 | 0.6 | twice 3, strays 48, counts 2 |
| 6c30279 | 1042744462 | udp | on | 100 s, rtt 20, loss 0.02, drag 80, gates | 68,004 | 138 | 1.2 | stay 3 |
| 6c30279 | 3119526431 | udp | switch | 100 s, rtt 150 | 67,482 | 198 | 1.5 | stay 2, strays 9 |
| d005a1d | 3635183990 | xdp | switch | 100 s, rtt 100, loss 0.03 | 68,973 | 192 | 1.0 | stay 12, waits 2, other kernel 1 |
| d005a1d | 4111806405 | udp | off | 100 s, rtt 100, loss 0.03, drag 40, gates | 69,334 | 136 | 0.3 | other kernel 4, resets 1 |
| d005a1d | 965024387 | xdp | off | 100 s, rtt 300 | 67,464 | 201 | 0.9 | stay 20, waits 6, strays 5 |
| 3d85144 | 2520039518 | xdp | on | 100 s, rtt 100, loss 0.02 | 69,300 | 216 | 1.4 | stay 3, waits 2 |
| 3d85144 | 1 | udp | on | 40 s | 34,779 | 95 | 0.0 | pass |
| 3d85144 | 1 | udp | on | 40 s | 33,547 | 93 | 0.0 | pass |
| 3d85144 | 1 | udp | on | 40 s | 34,858 | 93 | 0.0 | pass |
| 3d85144 | 1 | udp | on | 40 s | 35,199 | 93 | 0.3 | pass |
| 3d85144 | 1 | udp | on | 40 s | 36,272 | 93 | 0.0 | pass |
| 3d85144 | 1 | udp | on | 40 s | 33,857 | 95 | 0.6 | pass |
| fb122cb | 2150879986 | xdp | on | 100 s | 40,552 | 169 | 5.3 | stay 2, waits 10, resets 2 |
| fb122cb | 4279937289 | udp | on | 100 s | 40,667 | 162 | 5.8 | stay 1, resets 1 |
| fb122cb | 826975236 | xdp | off | 100 s, rtt 100, loss 0.01 | 43,656 | 169 | 6.4 | stay 16, waits 1, resets 2 |
| fb122cb | 3967329345 | xdp | switch | 100 s, rtt 60, loss 0.02, drag 40, gates | 38,296 | 112 | 2.1 | pass |
| fb122cb | 4032826130 | udp | switch | 100 s, rtt 60, loss 0.02, drag 40, gates | 47,391 | 111 | 2.2 | stay 1 |
| fb122cb | 1427628897 | udp | off | 100 s, rtt 100, loss 0.01 | 63,543 | 200 | 1.7 | stay 3, waits 5 |
| fb122cb | 3107090866 | xdp | switch | 100 s, rtt 30 | 60,007 | 185 | 1.6 | stay 3, waits 1, strays 11 |
| fb122cb | 2469173771 | udp | switch | 100 s, rtt 30 | 61,603 | 194 | 7.0 | stay 2, waits 1, timestamps 3 |
| fb122cb | 978859079 | xdp | switch | 40 s, rtt 100 | 31,161 | 82 | 2.8 | stay 14, waits 3 |
| fb122cb | 1867312667 | udp | switch | 40 s, rtt 50, loss 0.01 | 30,340 | 81 | 0.0 | pass |
| fb122cb | 3121269319 | xdp | on | 40 s, gates | 40,157 | 85 | 2.8 | pass |
| 98a1861 | 3030338321 | xdp | switch | 40 s, rtt 30 | 31,333 | 80 | 0.0 | pass |

### Tried once, outside the trials

On 7ce85d7, with both engines: Fast Open and Multipath TCP are not negotiated; a drain that is repeated keeps its deadline, and
closes 100 connections over 4 s; `undrain` cancels it; a backend's graceful stop ends all its connections within a second;
a replayed `request_id` changes nothing; and the API answers 400, 401, 403 and 409 as documented.
