# A 0.4.0 gate took the SYNs that were only offered to it

- **Found by:** A model tester, on the work for 0.5.0.
- **Promise:** B14, during an upgrade (K6).
- **How it showed:** With new balancers, 0.4.0's gates and weights of 98, 1 and 1, 200 phones that dialled again from their ports landed 64, 64 and 72. A fleet of either release alone follows the weights.
  A mixed fleet also failed `nat-reuse` at a tenth of its size twice, with share errors of 10% and 17%.
- **Cause:** `offer_to_claimant()` relies on the gate to bounce a SYN that it does not know. A 0.4.0 gate answers it, and claims a 5-tuple for a while after its connection has ended.
- **Retired:** From 0.6.0 on, programs of 0.3.0 and 0.4.0 cannot run in the fleet, so this cannot happen. Its test was `tests/finds/balancer/test_former_gate_takes_offers.py` at 63c55b6.
- **Fix:** No SYN is offered to a claimant of an earlier release. Until its gate is upgraded, a late SYN can break its connections as it did before.
