# A paused gate answered repeated SYNs after its drain had succeeded

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** 11 of 200 phones whose first SYN-ACK was lost connected to the draining backend.
- **Cause:** A copy followed its SYN to a gate that had not heard of the drain.
- **Fix:** The balancer drops that copy until the gate says that it has stopped accepting. An informed gate would have dropped it too.
- **Test:** `tests/finds/known/test_paused_gate_answers_after_its_drain.py`.
- **Cost:** A phone whose first SYN was lost just then can wait 4 s.
- **Status:** A copy that comes by another balancer is still offered to that gate, which answers it.
