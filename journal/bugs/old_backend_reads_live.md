# A port's last backend read its next connection's bytes

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** 7 to 15 of 120 messages from devices that had lost power were read by their old, draining backend.
- **Cause:** The entry held no ACK number, and the two cookies lay close together, so the packets fitted the old socket.
- **Fix:** Cookies lie far apart, which alone passes the test. Entries hold the ACK number, and a SYN is first offered to the gate that claims its 5-tuple, whose challenge ends the old socket. See [Ranking evidence](../ranking-evidence.md).
- **Test:** `tests/finds/lookups/test_old_backend_reads_live.py`.
- **Cost:** The tracking table is a third larger. Such a device connects a round trip and one SYN later.
