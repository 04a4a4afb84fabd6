# A phone is never told that its server has stopped listening

- **Found by:** A model tester.
- **How it showed:** 20 phones had connected, and their last ACKs were lost, when the backend was drained and its server closed its listener. Then they spoke, and none was answered or reset. Plain Linux backends reset all 20. It is the same without the drain.
- **Cause:** `open_socket` (`src/packet/gate/judge.hpp`) drops a handshake's ACK while there is no listener, so that a phone outlasts a server's restart. Only the cookie's 35 minutes or a drain's deadline end that wait. A server that shuts down gracefully, as `--on-drain` invites it to, never listens again.
- **Test:** `tests/finds/record/test_closed_listener_strands_phones.py`.
- **Fix:** When its SYN-ACK is due again, the gate resets such a phone if the backend is draining. Otherwise it takes two looks in a row without a listener, the second at least 15 s after the SYN, so a phone still outlasts a restart.
