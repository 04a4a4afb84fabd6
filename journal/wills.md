# Telling a dead backend's phones

This is a draft, [wills.patch](experiments/wills.patch), and is not in the product. It was written on top of `measured-paths.patch` and `new-options.patch`.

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

**Cost, calculated.** A line takes 32 bytes at the gate and at each heir, and about 25 more in the gate's index. A change sends 30 to 45 bytes to each heir. Each opening and closing costs one look at the socket, and rereading at most 5,000 looks a second.

**Left.** The proof by every gate's no is still there, for handshakes, aborted connections and lines that no will has. It now waits in a room of its own. A gate with 2 M connections rereads each only every 400 s, and has only two heirs.

**Measured once,** on three busy cores: 60,000 light phones, half without timestamps, on 9 backends, of which 3 crashed and were removed by force, in a rehash. 204 phones were never told, for a cause that is not known. Those of the rest that were still open when the phones began to speak were reset within 2 s. No live phone waited over 43 ms.
Phones were still dialling at that crash, so the 204 may have been too new to be copied.

In one run of `zone/lost.toml` at `--scale 0.002`, the lost zone's 3,347 phones were offline for 6.4 s at p99.9, and no other connection broke.
