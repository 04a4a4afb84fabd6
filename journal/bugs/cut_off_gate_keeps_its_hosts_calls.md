# A host whose gate was cut off kept its own calls after a split

- **Found by:** Reading, after [the same fault in a paused gate](paused_gate_keeps_its_hosts_calls.md).
- **Promise:** N25.
- **How it showed:** A host heard no controller and no balancer. 20 s after a split had taken the port from its pool, 5 of 5 of its new calls still reached its own server.
- **Cause:** Own calls stayed at home for as long as the gate took phones, which a gate that is cut off still does.
- **Fix:** In a fleet whose services name another pool, they go to the fleet once no node has polled the gate for 5 s.
- **Cost:** If the host reaches no balancer at all, those calls wait, although its own server may still be the right one.
- **What is left:** See the paused gate's file.
- **Test:** `tests/finds/own_calls/test_cut_off_gate_keeps_its_hosts_calls.py`.
