# A phone's FIN goes round and round in the gate of a Multipath server

- **Found by:** A model tester, before 0.6.0, by opening and ending connections in many ways against a Multipath listener.
- **Promise:** C1, C10.
- **How it showed:** The backend accepted 99 to 1,106 connections in a run, where a plain listener behind a firewall took 5,774 and more. Every call came to take about a second, and closed sockets stayed in FIN-WAIT-2.
- **Cause:** The kernel's helpers that cast a TIME_WAIT or a half-open socket compare its protocol's table with TCP's, and a Multipath listener's sockets have another. So the gate saw no socket. Before it bounced the packet it found one,
  took that for a race with another core, and queued the packet again, for as long as the socket lasted. The first tests had only phones close first.
- **Fix:** The gate reads those sockets without the helpers, and looks again only once.
- **Test:** `test_a_phones_fin_is_acknowledged_when_the_server_has_closed_first` in `tests/system/test_multipath.py`.
