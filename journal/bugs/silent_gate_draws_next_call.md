# A port's next connection followed the entry of a silent gate

- **Found by:** A model tester, in a record with every packet captured: one stray in 24,934 calls, with stamps off and quickly reused ports.
- **How it showed:** A Linux phone dialled again 13 ms after its last SYN, so its first number was 205,838 higher. That SYN's answer was lost and the gate's process was killed, so the repeat went to another backend. The phone's ACK and first message reached the old backend's host, which bounced them. No kernel saw them, and the call went on.
- **Cause:** `find_tracked` did not compare the ACK number if the entry's gate was silent, and the sequence number may be four steps of 64 KiB away. With unrelated first numbers that is one reuse in 7,300. It may be the stray of [seed 9209](../record-checks.md), whose files were not kept.
- **Fix:** The ACK number must be within 16 MiB of the entry's, which makes it 128 times rarer. The entry follows each leap, so a long download does not outrun it.
- **Cost:** While a gate's process is down, a connection without stamps waits for it if its ACK moves further than that between two packets at one balancer.
- **Test:** `tests/finds/lookups/test_silent_gate_draws_next_call.py`.
