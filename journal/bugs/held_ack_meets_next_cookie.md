# A connection hangs when the host's cookie changes within its splice

- **Found by:** A model tester, on 0.5.0 before its release.
- **Promise:** C1, C10.
- **How it showed:** A backend had `tcp_syncookies=2`, and a firewall whose program (NFQUEUE) took 0.5 s over each packet, in order. Of 920 phones that dialled over a minute, 6 in a row connected and had no answer in 25 s, while the server held their sockets. With a delay of 0.25 s none did.
- **Cause:** It is what [held_ack_loses_splice](held_ack_loses_splice.md) left, but needs no packet to overtake another. Two SYNs wait in the queue, so the first one's ACK goes in behind the second. A third repeat begins the splice again, and `take_answer` (`src/packet/gate/tcp/splice.hpp`) gives it the second SYN's cookie, which is of the next minute. The ACK then opens a socket with the first cookie. `follow_open_splice` takes the difference for a SYN proxy's, so each end refuses the other's numbers for good.
- **Fix:** When the host gives a splice a second number, the earlier answer goes into a table of 16,384, by its flow and number. A socket that opens with such a number gives the splice that answer back (`settle_answer`, `src/bpf/gate/tcp/splice.hpp`). A field in the splice would hold one answer only, and would change the layout of maps that the next process takes over.
- **Checked:** With the same delay, all of 900 phones that dialled over a minute had an answer.
- **Cost:** The table takes about 1.3 MB. A handshake with one answer never writes to it.
- **Two twins,** each of which hung 2 of 2 phones on 0.5.0. A gate that restarted between the second answer and the held ACK forgot the first; the next process now takes the table over. And a socket behind a SYN proxy has the number of no answer;
  the ACK that the proxy sends the phone now says which answer stands (`follow_proxy`).
- **Test:** `tests/finds/tcp/test_held_ack_meets_next_cookie.py`.
