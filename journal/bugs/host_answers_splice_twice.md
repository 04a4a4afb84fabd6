# A phone hangs when its splice draws a cookie and then a half-open socket

- **Found by:** A model tester, on 0.5.0 before its release.
- **Promise:** C1, C10.
- **How it showed:** A backend had default sysctls, a backlog of 8, and a firewall whose program (NFQUEUE) took 0.5 s over each packet. In two runs, 6 of 240 and 7 of 160 connected phones had no answer in 25 s. With plain Linux backends all 240 had one, and so they did with a delay of 0.25 s.
- **Cause:** A phone's repeat puts a second SYN in the firewall's queue. The host's SYN queue is full for the first, which draws a cookie, and has room for the second, which leaves a half-open socket with another number. `Splice::take_answer` (`src/packet/gate/tcp/splice.hpp`) keeps the first answer, so the second goes to the phone. `go_on_splicing` then takes that socket for a SYN proxy's, and answers each of the phone's segments with the cookie's ACK, which the socket refuses until it expires, after a minute. By then the phone has backed off: the four in the test had no answer in 200 s.
- **Fix:** A splice whose answer was awaited gives that up for a later one, if the flow's half-open socket has the later one's number (`weigh_second_answer`, `src/bpf/gate/tcp/splice.hpp`). A SYN proxy's answer never has, and nor has a dead socket's. The answer that was given up is kept, as in [held_ack_meets_next_cookie](held_ack_meets_next_cookie.md).
- **Checked:** With the same backlog and delay, all of 480 phones had an answer, and the host sent 735 cookies.
- **Cost:** One more lookup in a hash table for each SYN-ACK of the host's.
- **Wrongly guessed:** That a listener which is bound to a device would still hang, since the socket was looked up from the device that the answer leaves by. Its test passes on 0.5.0: such an answer leaves by the bound device.
  The lookup has gone all the same. The answer carries its half-open socket, and the gate reads from that whether it is still waiting. A VRF was not tried, for want of one in the test kernel.
- **Test:** `tests/finds/tcp/test_host_answers_splice_twice.py`.
