# A phone is never told that its server has stopped listening

- **Found by:** A model tester.
- **How it showed:** 20 phones had connected, and their last ACKs were lost, when the backend was drained and its server closed its listener. Then they spoke, and none was answered or reset. Plain Linux backends reset all 20. It is the same without the drain.
- **Cause:** `open_socket` (`src/packet/gate/tcp/judge.hpp`) drops a handshake's ACK while there is no listener, so that a phone outlasts a server's restart. Only the cookie's 35 minutes or a drain's deadline end that wait. A server that shuts down gracefully, as `--on-drain` invites it to, never listens again.
- **Test:** `tests/finds/handshake/test_closed_listener_strands_phones.py`.
- **Fix:** In part. The gate resets such a phone at the first repeat of its SYN-ACK after the door has had no listener for 30 s. That is about a minute after its SYN.
- **What failed:** Resetting at the first repeat in a drain passed the test. But the simulation then reset connected phones whose server came back seconds later, in 2 seeds of 150.
- **Status:** Open, since the test asks for 8 s. Until a server listens again, a gate sees the same whether it is restarting or gone. A wrong reset is the worse harm.
