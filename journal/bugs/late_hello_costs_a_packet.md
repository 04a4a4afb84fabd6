# A router's late hello cost a client a packet

- **Found by:** The independent check, in whole runs of the tests on a busy machine. It stayed unexplained until a model traced it for 0.6.1.
- **How it showed:** Single segments left the router for a sound balancer and reached no backend, while their neighbours did. No counter moved.
- **Cause:** If a router's BFD hello is a quarter of an interval overdue, XDP [makes one of its frames into an answer](../quick-hellos.md#a-flood-loses-hellos-too), and the packet in that frame was lost. That was meant for a card that loses most packets anyway. But a router that is 25 ms late looks the same, and sends its backlog just then.
- **Evidence:** In one trial the router was stopped for 70 ms, 100 times. Three tries were lost in no fault, and they left 141 to 151 ms after a hello. Only 0.75% of all packets left more than 125 ms after one ([lone_losses.py](../../tests/independent/lone_losses.py)).
- **Wrong guesses:** The veth's ring, and its page for each frame on a machine that initialises memory late. [Earlier traces](../lone-lost-packets.md) looked for the kernel's drops, and there was none: the frame was sent.
- **Fix:** XDP first copies the frame into a ring, and a packet thread forwards the copy. A copy that finds the ring full, or has waited 2 s, is counted as `queue_full`.
- **Not built:** Repeating only at high rates, or only in the frames of bare ACKs, would lose fewer packets, but some. Repeats by a thread would stop when a flood starves it.
- **Test:** `test_a_late_hello_costs_no_packet` in `tests/system/test_hellos.py`. Without the fix, each repeated answer loses a packet.
- **Cost:** 265 KB in each balancer. Such a packet waits up to 50 ms for an idle thread. A veth cannot always make room for an answer in a very short frame, and that packet then arrives twice.
- **Left:** A frame for the balancer's own host, such as BGP's, is still given up. It is now counted, as `not_service`.
