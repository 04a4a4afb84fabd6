# A paused gate answered repeated SYNs after its drain had succeeded

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** 11 of 200 phones whose first SYN-ACK was lost connected to the draining backend.
- **Cause:** A copy followed its SYN to a gate that had not heard of the drain.
- **Fix:** The balancer drops that copy until the gate says that it has stopped accepting. An informed gate would have dropped it too.
- **Test:** `tests/finds/drain/test_paused_gate_answers_after_its_drain.py`.
- **Cost:** A phone whose first SYN was lost just then can wait 4 s.
- **By another balancer:** Such a copy was still offered to that gate. Now [the peers are asked](../syn-copies.md#gates-that-are-lost), and it waits if one has had it. `AGateThatIsRemovedOrMissesItsDrainIsSentNoCopyOfAPeersSynAndNorIsAnother` in `tests/unit/balancer_health_test.cpp` shows that.
