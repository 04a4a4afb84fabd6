# One stale balancer keeps a removed backend in service

- **Found by:** A model tester, on 7e18cb0.
- **Promise:** B9, D6 and P4. The guarantees say that a gate that was cut off throughout its removal closes its connections once it reaches a quorum.
- **How it showed:** One balancer was cut off from the controllers and its peers. A backend was removed by force while its gate was down, and the gate came back with every link whole. After 20 s it still held 20 of 20 phones, and took 10 of 100 new ones. Without the cut it held none and took none.
- **Cause:** A gate asks whether it has left only after 5 s without any poll (`Member::due_drain`), and the stale balancer's polls count. Controllers do not poll a former member, and the other gates do not fetch a change that is not theirs, so neither the gate nor the balancer ever hears. A gate should ask when no controller has polled it.
- **Fix:** Other gates now fetch the set for a balancer that stays behind, which is enough for the test. For a balancer that reaches no other gate, a gate that no controller has polled for 10 s asks one directly, every 10 s. The test now lets `remove` say that it is unconfirmed, as it rightly does.
- **Test:** `tests/finds/drain/test_stale_poll_keeps_removed_gate.py`.
- **Cost:** While the controllers are down, each gate with connections sends them one datagram every 10 s.
