# A busy gate refuses a silent phone that a flood pushed out

- **Found by:** A model tester, on the fix of [five_syns_let_a_message_be_read_twice](five_syns_let_a_message_be_read_twice.md).
- **How it showed:** A phone lost its last ACK in a SYN flood, and spoke 18,000 connections later at a gate sized for 4,000. It was reset. A scenario with small gates, a flood and 2.5% loss broke 9 of its phones.
- **Cause:** Its cookie is void after two turns of the seals, and only a handshake that is in the cache at a turn gets a reprieve.
- **Fix:** Small gates have up to four times the rows, and the scenario then broke none in one run. The rest is the price of [reading no message twice](../spent-cookies.md#seals-that-never-stop).
- **Test:** `tests/finds/record/test_turning_seals_reset_a_silent_phone.py`.
- **Cost:** Up to 3,072 more rows of 448 bytes, in a gate that is sized for under 65,536 connections.
- **Status:** Open. At the default size it takes over 250,000 connections at that gate within the phone's silence.
