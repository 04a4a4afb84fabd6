# A balancer that skips a table lets two backends answer

- **Found by:** A model tester, in seed 61004 of `services_check.py`, where a balancer was paused across two splits.
- **How it showed:** A balancer was cut off for 6 s, and two weights changed meanwhile. Behind a NAT, 26 of 150 phones with a round trip of 2.8 s connected, and were then reset or hung.
- **Cause:** A balancer finds a SYN's former gates by comparing the tables that it has itself installed. It never has the table between the two changes, so it makes no offer to the gate which that one chose. A balancer that starts offers each SYN to every claimant of its bucket instead, but one that only catches up does not (`new_until_` counts from `started_at_`).
- **Fix:** A balancer that has heard nobody for 0.5 s, and then skips a set, counts as new for 6 s.
- **Test:** `tests/finds/placement/test_returning_balancer_skips_a_table.py`, which failed 4 runs of 5 without the fix and passed 24 of 24 with it, and a case of `ReusedPort`.
- **What failed:** Our first version noticed the absence only when the control port heard again, and failed 1 run of 12. We inferred that the set had come first, by the data port.
- **Cost:** For those 6 s it behaves as [a balancer that has started](restarted_balancer_forgets_passed_syns.md). So beyond 2,000 SYNs a second it [makes no offers for the change that it missed](new_balancer_in_a_flood_makes_no_offers.md).
- **Not covered:** A balancer that was not absent can skip a set too, if two changes come within the time that it takes to build a table. Its peers then had that table only briefly. To count every skip would cost a busy fleet its offers in a flood.
