# A phone hangs when its splice draws a cookie and then a half-open socket

- **Found by:** A model tester, on 0.5.0 before its release.
- **Promise:** C1, C10.
- **How it showed:** A backend had default sysctls, a backlog of 8, and a firewall whose program (NFQUEUE) took 0.5 s over each packet. In two runs, 6 of 240 and 7 of 160 connected phones had no answer in 25 s. With plain Linux backends all 240 had one, and so they did with a delay of 0.25 s.
- **Cause:** A phone's repeat puts a second SYN in the firewall's queue. The host's SYN queue is full for the first, which draws a cookie, and has room for the second, which leaves a half-open socket with another number. `Splice::take_answer` (`src/packet/splice.hpp`) keeps the first answer, so the second goes to the phone. `go_on_splicing` then takes that socket for a SYN proxy's, and answers each of the phone's segments with the cookie's ACK, which the socket refuses until it expires, after a minute. By then the phone has backed off: the four in the test had no answer in 200 s.
- **Fix:** None yet. An answer that comes from a half-open socket could replace one that did not, where no proxy made it.
- **Test:** `tests/finds/clients/test_host_answers_splice_twice.py`.
