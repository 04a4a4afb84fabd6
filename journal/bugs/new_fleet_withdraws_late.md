# A balancer that heard only referees left too late for a client's sixth try

- **Found by:** A soak of `tests/finds/withdrawal/test_cut_majority_stays.py`, whose quiet case of three balancers in four failed one run in six.
- **How it showed:** Eight calls of 100 were unanswered 10 s into a cut, although the right balancers had left.
- **Cause:** TCP tries again after 6.6 s, and then not until 13. A balancer leaves 3 s after it hears of a better peer. But it asked the referees only once a second, and a new peer told them as rarely that its host had been tried. So two waits of up to 1 s came first.
- **Fix:** It asks as soon as it has lost a gate, and four times a second for its first 3.5 s. Its patience is unchanged.
- **Measured:** In 12 runs each on busy cores, the last balancer left after 5.0 to 6.5 s before, and after 4.5 to 5.3 s now.
- **Test:** `QuietFleet.ABalancerThatHearsOnlyRefereesLeavesWellBeforeAPhonesSixthTry`.
