# Behind a firewall that queues to user space, no handshake was finished

- **Found by:** A model tester, on a variant of 0.5.0, and shown again here.
- **Promise:** C1, C10.
- **How it showed:** A backend's firewall passed new connections, or all packets in either direction, through `NFQUEUE`. Of 8 connected phones that waited to be greeted and sent nothing more, none was in 15 s.
- **Cause:** A splice's steps are driven by copies of the phone's segment, one straight after another. The SYN was still in the queue when the second copy came, so that was dropped, and the host's SYN-ACK and its repeats were only noted.
- **Fix:** The copy that finds no answer marks the splice. The host's SYN-ACK is then turned into the next segment as it leaves, as a probe's is (`Splice::after_late_answer`).
- **Test:** `tests/finds/tcp/test_queueing_firewall_stalls.py`.
- **Cost:** A gate cannot hold a packet. Bytes that come while the SYN is queued are dropped, and wait for the phone's first retransmission.
