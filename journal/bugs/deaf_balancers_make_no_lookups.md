# With UDP 6081 shut on every balancer, phones without stamps hang

- **Found by:** The author of the tagged messages, as what [an earlier fix](blocked_control_port_empties_ecmp.md) had left. A model tester reproduced it.
- **How it showed:** After a rehash, 59 of 90 connections without timestamps were silent for 8 s. With the rule on one balancer, that one left and all were answered.
- **Cause:** Gates answer lookups and polls to a balancer's control port only.
- **Fix:** A deaf balancer tells every gate so, once a second, and they answer at its data port. That port takes messages from any address while the balancer is deaf.
- **Two more:** One that started deaf never heard the gates' hellos, which now go to its data port. And one that could hear again dropped the answers that gates still sent there, so every gate looked silent for 2 s. The simulation found that.
- **Test:** `tests/finds/lookups/test_deaf_balancers_make_no_lookups.py`.
