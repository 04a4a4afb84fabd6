# A flood delays a change at a starved balancer

- **Found by:** A model tester.
- **How it showed:** Each balancer's process had 0.015 of a core, and the table 262,139 slots. In a flood of 160,000 fakes a second, a new weight was not in force for over 3 s. The control has the same share and no flood.
- **Cause:** The fakes' claims and lookups take that share first. [A plain table at once, and reading changes within a long turn](../starved-balancer.md#why-a-change-was-late), had been enough at 0.02 of a core.
- **Fix:** None yet. We took the mark off after a run of 0.17 s, with no fix aimed at it. That was wrong: a later run took 6.8 s, so the mark is back. We did not measure whether the change for [a lost zone](../a-lost-zones-wall.md) made that likelier. At 0.008 of a core a change [is still late](../starved-balancer.md#slow-is-not-stuck).
- **Two more attempts:** The test's 0.015 of a core gave 0.8 to 1.4 s in three runs, so these were judged at 0.008, on a busy machine.

  | | Worst change of each run, s |
  | --- | --- |
  | As it is | 5.6, 4.6, 4.2, 6.7, 5.6 |
  | [Read the whole queue of changes before any lookup](../experiments/changes-first.patch) | 4.7, 6.5, 3.5, 7.5 |
  | [Take each page of claims in as it comes, and look for changes between messages](../experiments/claims-piecemeal.patch) | 4.1, 3.5 |

  We had guessed that changes wait behind lookups. Timers showed that they wait for single pieces of work: taking in one tick's claims lasted up to 5 s, a batch of poll answers 1.2 s, and a round of sending 1.6 s. Even the plain table takes 0.5 to 0.8 s at that share. The second patch splits the first two, and seems to help, but is still late. Neither is applied.
- **Test:** `tests/finds/floods/test_flood_delays_change.py`. It judges a wait, and [has passed](leads-balancer.md#the-four-tests-of-a-starved-fleet) with no change aimed at it.
