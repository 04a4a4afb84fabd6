# The last independent check

It was made from the documents alone, by a model that had read neither the product nor the lab.
[The manual](../tests/independent/README.md) lists the promises and the rule that checks each.

## What the earlier check lacked

Its rules matched the five promises, and three new seeds and its one failing seed all passed. But it sent only short messages,
lost no packets, never stopped or paused a gate alone, and so hardly touched the shortcut. Its taps had three blind spots: they
sat behind the TC filters, took a gate's probes for phones' SYNs, and judged no stray on a reused port.

So it gained streams, loss, dragged handshakes, harried gates and eight rules. The loss is its own and not the lab's, because a
wait is excused only if one of that connection's packets was lost, and the lab does not say which it lost.

## What it found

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

## The widest check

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

## On the final code, with cores to spare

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

## The other trials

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

## Tried once, outside the trials

On 7ce85d7, with both engines: Fast Open and Multipath TCP are not negotiated; a drain that is repeated keeps its deadline, and
closes 100 connections over 4 s; `undrain` cancels it; a backend's graceful stop ends all its connections within a second;
a replayed `request_id` changes nothing; and the API answers 400, 401, 403 and 409 as documented.
