# A firewall that reads packets spoils the gate's reply to a late answer

- **Found by:** A model tester, on 0.5.0 before its release.
- **Promise:** C1, C10, H4.
- **How it showed:** A backend's firewall queued incoming packets to a program that asked for their bytes, and accepted them all. None of 8 phones was greeted, and the host counted bad checksums. With `tcp_syncookies=2`, none of 150 that spoke first was accepted either. All were served when the program asked for no bytes, as in the tests of [queueing_firewall_stalls.md](queueing_firewall_stalls.md).
- **Cause:** `put_next_segment` (`src/bpf/gate/tcp/probe.hpp`) writes a whole segment, with its checksum, over the host's SYN-ACK. The kernel has that buffer down as one whose checksum is yet to be made. TCP trusts such a buffer, but the queue finishes the sum before it copies the bytes, and so makes it wrong.
- **Fix:** `replace_own_segment` first cuts off the place where the sum starts, upon which the kernel takes the buffer for a finished one (`skb_postpull_rcsum`). The gate's ICMP error for a segment that is too big was made in the same way, and has the same cure.
- **Test:** `tests/finds/tcp/test_reading_firewall_spoils_late_ack.py`.
