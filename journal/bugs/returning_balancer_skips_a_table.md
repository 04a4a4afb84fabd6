# A balancer that skips a table lets two backends answer

- **Found by:** A model tester, in seed 61004 of `services_check.py`, where a balancer was paused across two splits.
- **How it showed:** A balancer was cut off for 6 s, and two weights changed meanwhile. Behind a NAT, 26 of 150 phones with a round trip of 2.8 s connected, and were then reset or hung.
- **Cause:** A balancer finds a SYN's former gates by comparing the tables that it has itself installed. It never has the table between the two changes, so it makes no offer to the gate which that one chose. A balancer that starts offers each SYN to every claimant of its bucket instead, but one that only catches up does not (`new_until_` counts from `started_at_`).
- **Test:** `tests/finds/record/test_returning_balancer_skips_a_table.py`.
