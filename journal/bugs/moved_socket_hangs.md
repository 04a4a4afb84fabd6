# A spliced connection hung when its server moved it with TCP_REPAIR

- **Found by:** A model tester, on a variant of 0.5.0, and shown again here.
- **Promise:** C1, C10.
- **How it showed:** On a backend with a firewall, a server closed each socket in repair mode and made it again, as CRIU does. 4 of 4 connections hung. Without the firewall all went on.
- **Cause:** A socket's splice goes with it. The flow's copy was given only to a socket whose first numbers matched, and a restored one has counted no bytes.
- **Fix:** A socket that was bound to the service's port by name, which no accepted one is, takes its flow's splice.
- **Test:** `tests/finds/tcp/test_moved_socket_hangs.py`.
- **Cost:** The flow's copy is in a table of 65,536. A connection that is moved after that many later splices on its backend, or to another host, is still lost. No packet tells the gate of a move.
