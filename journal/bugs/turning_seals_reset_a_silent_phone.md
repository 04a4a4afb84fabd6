# A busy gate refuses a silent phone that a flood pushed out

- **Found by:** A model tester, on the fix of [five_syns_let_a_message_be_read_twice](five_syns_let_a_message_be_read_twice.md).
- **How it showed:** A phone lost its last ACK in a SYN flood, and spoke 18,000 connections later at a gate sized for 4,000. It was reset. A scenario with small gates, a flood and 2.5% loss broke 9 of its phones.
- **Cause:** Its cookie is void after two turns of the seals, and only a handshake that is in the cache at a turn gets a reprieve.
- **Fix:** A handshake that the cache pushes out goes to [the overflow](../overflow.md), and opens whatever its seal. Small gates also have up to four times the rows.
- **Test:** `tests/finds/handshake/test_turning_seals_reset_a_silent_phone.py`.
- **Cost:** 21 MB at the default size, and 6 MB in a gate that is sized for 4,000 connections.
- **Status:** Open if over 2 million SYNs also come to that gate within the phone's silence, as well as 250,000 connections. That is the price of [reading no message twice](../spent-cookies.md#seals-that-never-stop).
  `AHandshakeThatAFloodPushedOutOutlastsManyTurns` in `tests/unit/gate_seals_test.cpp` is marked.
