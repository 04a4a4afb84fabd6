# A socket skipped the first bytes of a device that repeats its numbers

- **Found by:** A reading of the handshake, among [its leads](leads-handshakes.md).
- **How it showed:** A device dials again from the same port and first number, and a flood pushes its handshake out. If its first segment to arrive starts at a multiple of 16,381, the socket began there.
- **Cause:** A later generation of a cookie was good if the one before it was spent, whatever its seal. Only the seal tells such a segment from a first one.
- **Fix:** The first generation that the seal implies must be spent too. The [overflow](../overflow.md) also holds the whole first number.
- **Test:** `ADeviceThatRepeatsItsNumbersGetsNoSocketThatSkipsBytes` in `tests/unit/gate_overflow_test.cpp`.
- **Cost:** A later generation that the gate has forgotten is void after two turns of the seals, as a first one is.
