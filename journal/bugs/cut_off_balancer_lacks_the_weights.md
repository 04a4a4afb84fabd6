# Balancers with different weights by load let two backends answer

- **Found by:** A model tester, in seed 61015 of `services_check.py`.
- **How it showed:** One balancer was cut off from the controllers during a slow start, and the router moved flows. Behind a NAT, 50 to 55 of 200 phones with a round trip of 2.8 s connected, and were then reset or hung.
  Scripted phones also got second answers with no cut, for 28 s after two balancers had restarted.
- **Cause:** Only controllers send the weights (`Weigher::pass_on`), so a balancer that gets the set from its peers builds another table than theirs. It sees no change, and so offers no SYN to their choice. Nor do they wait for it, since `any_table_before` compares only the set's counter.
  A balancer that has restarted takes each set of weights up to 8 s after its peers (`may_change_at_`), and gains only 1 s in each period.
- **Fix:** At each greeting, a balancer sends the signed weights to one peer in turn, if that has another table. A change counts as spreading while any peer's table has another digest, which is meant for the restarts.
- **Test:** `tests/finds/placement/test_cut_off_balancer_lacks_the_weights.py`, which failed 2 runs of 2 without the fix and passed 10 of 10 with it. The case of the restarts has no test.
- **Still open:** That case gave the tester 14 second answers, where it had given 59. All were placed at attempts 3 to 6, beyond those that the packet path retraces.
- **Cost:** A balancer whose table differs gets the weights about four times a second. One that starts after the controllers have stopped keeps them for up to 30 s longer than its peers.
