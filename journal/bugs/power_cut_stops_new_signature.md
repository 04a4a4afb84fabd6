# After a power cut, a rotation never signs the set afresh

- **Found by:** A model tester, on e2170fb.
- **Promise:** K4, B13, P7.
- **How it showed:** One of two listed balancers was out of service, and the controllers lost power. The keys were rotated, with a reload after each step. The other balancer was then restarted, refused its own copy of the set, and had none 15 s later, with all controllers ready. Without the power cut it loaded its set.
- **Cause:** Since 4154af6, `Committer::may_commit` (`src/control/committer.cpp`) holds back `rekey` while the store may have lost changes and a balancer is silent. That lasts until an operator's next change. The only signature in the fleet is then the retired key's.
- **Fix:** A reload that retires a key is an operator's change, so its `rekey` is not held back. The earlier steps, and a controller that starts with other keys, still wait. Holding it back only after a `likely` loss would have left the same bug there.
- **Test:** `tests/finds/channel/test_power_cut_stops_new_signature.py`.
- **Cost:** `hover keys retire` overrules a silent balancer, as any other change does.
