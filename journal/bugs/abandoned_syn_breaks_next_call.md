# A late SYN of an abandoned call hangs the next one behind a NAT

- **Found by:** A model tester, on 7e18cb0, in a run of calls from reused ports over a radio that lost, doubled and delayed packets.
- **Promise:** C1.
- **How it showed:** With defaults and no change to any backend, a phone behind a Linux NAT gave up a call and called again from the same port. The first SYN came between the second call's SYN-ACK and its ACK. 20 of 20 phones connected and were never heard. From another port, and on plain Linux, all 20 were served. In the random run about 8 of 10,000 calls hung like this, and none on plain Linux. In some the late SYN was a copy, of a call that had been served and closed.
- **Cause:** `answer_syn` (`src/packet/gate/tcp/judge.hpp`) answers each first number of a flow with its own cookie, though the cache holds another handshake of that flow from a moment ago. A SYN whose cookie is spent is bounced, and another backend answers it. Conntrack takes the later SYN and SYN-ACK for the connection, and drops the phone's packets as invalid. Linux's half-open socket answers such a SYN with no SYN-ACK. One number for each flow and first number, which would mend `two_cookies_one_handshake`, does not help here.
- **Fix:** For 4 s after an answer, a SYN from another first number draws a keepalive of the cached handshake. An overtaken handshake's repeats are keepalives too. A new phone on that 5-tuple waits a round trip more, or up to 4 s if its RST is lost. A late SYN after those 4 s, while the last ACK is still missing, is answered as before.
- **Test:** `tests/finds/handshake/test_abandoned_syn_breaks_next_call.py`.
