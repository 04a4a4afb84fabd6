# One damaged bit in a last ACK resets a connected phone

- **Found by:** A model tester, on 7e18cb0.
- **Promise:** C1.
- **How it showed:** With defaults, a handshake's last ACK arrived with one bit of its timestamp echo flipped, and so with a wrong checksum. 20 of 20 Linux phones whose `connect` had returned were reset, in both families. With the bit flipped in the timestamp itself, and on plain Linux, all 20 were served.
- **Cause:** The echo's 8 bits of count are not covered by its check. With one flipped, `is_past_handshake` is true, so `finish_in` (`src/packet/gate/tcp/judge.hpp`) calls a good, cached and unspent cookie void, and `refuse` takes that as proof and resets. The gate never checks the checksum. At 8980b28 such a packet was bounced.
- **Fix:** A cached cookie is never void, and the gate checks the sum of any segment that it would answer with a RST.
- **Test:** `tests/finds/handshake/test_damaged_ack_resets_phone.py`.
