# A splice can be noticed

- **Found by:** Reading. These were stated limits of 0.6.0.
- **Promise:** C10.
- **How it showed:** Behind a firewall, a connection hung once its gate's programs were removed. A server's `SO_RCVBUF` of 1,024 was raised. A new socket had no measure of the round trip.
- **Cause:** The phone and the host make [two handshakes](../who-makes-the-socket.md), with other numbers and other window scales.
- **Tests:** `test_splices_show.py` and `test_splice_needs_its_gate.py`. The first also has uploads to shrunk buffers while the process is down. None stalled in three runs on Linux 7.3, so that fault rests on [an earlier find](shrunk_buffer_backs_off.md).
- **Status:** Open. See [the attempt to do without splices](firewall_refuses_after_connect.md).
