# A starved gate answered every lookup too late

- **Found by:** A model tester, who was tracing long waits on starved cores. 0.5.0 has it too.
- **How it showed:** In floods, new phones on reused ports waited over 10 s for a socket. Both of their gate's ports had 6 to 8 MB of messages waiting.
- **Cause:** The gate answered lookups in order, seconds after their balancers had given them up. A quarter of its time also went on looking for the sockets of fake SYNs that it had no budget to repeat.
- **Fix:** A gate that is behind skips to the newest lookups, and looks for a fake's socket only before a repeat. See [Starved gates](../starved-gates.md).
- **Test:** `tests/finds/lookups/test_gate_answers_stale_lookups.py`, and `AFakeSynThatIsNotRepeatedCostsNoLookForASocket`.
- **Cost:** The gate reads both ports in every turn. After it stalls for 0.5 s with 64 messages waiting, the phones whose lookups it skips must send again.
