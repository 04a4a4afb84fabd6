# Five unfinished SYNs let a message be read twice

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** One port dialled five times. After 60,000 more connections at a small gate, late copies of another phone's SYN and first segment were read again.
- **Cause:** Any handshake that the cache lost stopped the whole gate's seals for 35 minutes, so a cookie outlived the record that it was spent.
- **Fix:** [The seals always turn](../spent-cookies.md#seals-that-never-stop).
- **Test:** `tests/finds/handshake/test_five_syns_let_a_message_be_read_twice.py`.
- **Cost:** A phone that a flood has pushed out of the cache [can be refused](turning_seals_reset_a_silent_phone.md) at a very busy gate.
