# One unanswered SYN holds an empty drain until its deadline

- **Found by:** A reading of the handshake, among [its leads](leads-handshakes.md).
- **How it showed:** A backend that has answered a SYN which nobody finishes or calls off reports a handshake for 35 minutes, so its drain does not end early.
- **Why no fix is possible while SYNs are answered at once:** Take a scanner that ignores the answer, and a phone that has connected, lost its ACK, and gone into a tunnel. The gate gets the same SYN from both, and nothing more, whatever it asks.
  The phone's connection must last until the deadline, by promise 2. Waiting for that is what the gate does.
- **Rejected, by reasoning:** Answering only a SYN whose sender has first returned a keyed number in a RST. It costs every client a round trip and a retransmission, and shuts out those whose NAT drops a stray ACK.
- **Test:** `AScannersSynDoesNotHoldItUp` in `tests/unit/gate_drain_test.cpp`, which is marked.
- **Status:** Open. It costs only time.
- **Built and rejected:** Answering only a SYN that comes twice frees the drain, and costs every client 1 s. See [the trials](../placing-trials.md).
