# A new balancer in a flood makes no offers

- **Found by:** A model tester, by reading the fixes for balancers that start or return.
- **How it showed:** In a flood of 20,000 SYNs a second, a balancer restarted, or was paused for 1 s and missed a set. Within 6 s a weight changed and the router moved flows. About 40 of the slow phones, which dialled at 400 a second, had answers from two backends.
- **Cause:** While a balancer counts as new, every SYN counts as moved, so fakes use up the offers. `ask_for_offers` then places the rest with no offer and no second try, even those whose slot it has seen move.
  The pause did no harm until [another fix](returning_balancer_skips_a_table.md) made such a balancer count as new.
- **Fix:** Being new only refers a SYN to the control thread. One that the balancer has seen move must come twice in a flood, as on any other.
- **Test:** `tests/finds/placement/test_new_balancer_in_a_flood_makes_no_offers.py`, and a case of `ReusedPort`.
- **Not covered:** Beyond 2,000 SYNs a second, a new balancer still makes no offers for the changes that it did not see. Doing so would make every client in a flood try twice. The tester saw 7 second answers among 3,249 SYNs that way, and `OffersInAFlood` has a marked case.
- **Cost:** By the tester's count, about 14% of new clients wait 1 s in the 8 s after a restart in that flood. None did before.
