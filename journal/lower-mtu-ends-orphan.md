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
| Lower it a second late | Used in 0.6.0. None of ten was cut short in four runs. A balancer's last question about a held packet comes after 0.42 s |
| Lower it only while no closed socket has backed off | Not built. A busy backend always has one |
| **Drop the ACK until the socket has retransmitted** | Chosen. The programs compare the socket's own idea of the MTU with the device's, so there is no race left |

The delay only moved the race. With an ACK replayed just after the MTU fell, 0.6.0 had 11 segments refused, and the new programs none.
On Linux 7.3 the socket of 0.6.0 then survived, and sent the rest at its probe timer, 6.5 s later. So the loss itself was not seen again, and
[the test](bugs/lower_mtu_cuts_reply_short.md) looks for the refusals as well as for the bytes.

The dropped ACK can be a connection's last. By our reading that costs one timeout: the socket retransmits, and its phone answers with another ACK, or with a RST once it has every byte and has gone.
