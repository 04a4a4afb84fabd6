# A lower MTU can end a closed socket that has backed off

Two trials of the [independent check](independent-check.md) each lost the end of a stream, and its client was never told.

1. The client used no timestamps, and had sent its FIN. Its backend was then cut off from the balancers for 7 s.
2. The server wrote the rest and closed its socket. The kernel retransmitted five times, and so had a timeout of 6.6 s.
3. When the cut ended, the gate learnt of a lower `--mtu`, and a balancer delivered an ACK that it had held.
4. The kernel sent the next segments at the old size, and they were refused as too long. It never sent anything again.

The same steps end the same way between two plain Linux 6.18 namespaces with no Windhover, when the sender's device gets a lower MTU: in our one run, 1,401 of 41,401 bytes arrived.
After step 4, `ss` showed the socket waiting for its probe timer with its backoff still at five, and 12 s later it had gone.
We infer that the timer applies the backoff to a timeout that already includes it, finds over 120 s, and gives the ownerless socket up.

It needs an ACK that comes after the MTU has fallen and before the socket's next retransmission. That is rare, but our design
brought the two together: the held ACKs arrived 0.11 s after the cut had ended, in both trials.

| Option | Result |
| --- | --- |
| Lower `hover0`'s MTU at once | With ten such sockets and their ACKs 0.6 s after the change, all ten streams were cut short in three runs, and none in a fourth |
| Never lower it | Not tried. Old connections would then depend for good on errors that a firewall may drop |
| Lower it a second late | Chosen. None of ten was cut short in four runs. A balancer's last question about a held packet comes after 0.42 s |

It can still happen if such a socket's ACK is on its way at the very moment when the MTU falls. The unit test `LateMtus` holds only the delay.
