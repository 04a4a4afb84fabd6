# A firewall's short pause leaves connected phones unaccepted

- **Found by:** A model tester, on 0.5.0 before its release.
- **Promise:** C1, C10.
- **How it showed:** A backend's firewall sent its replies to a program (NFQUEUE), which paused for 0.3 s. Every phone that connected and spoke in that time had no answer 20 s later. Its socket stayed in SYN-RECV, and it was sent SYN-ACKs in the host's numbers. Phones that spoke after the pause were served, as were all after a pause of 0.1 s, or with a queue on the way in too.
- **Cause:** The phone's repeat finds a half-open socket and a splice with no answer, so the gate resets that socket and begins again. The queue then releases the dead socket's SYN-ACK, and `Splice::take_answer` (`src/packet/gate/tcp/splice.hpp`) keeps its number. The living socket's answers are refused as another handshake's, and every last ACK has the wrong number.
- **Fix:** While its own half-open socket's answer is awaited, the phone's segment is dropped (`Splice::holds_back`). That answer, or the kernel's repeat of it, finishes the handshake.
- **Test:** `tests/finds/tcp/test_held_answer_spoils_splice.py`.
