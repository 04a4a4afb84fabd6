# The simulation blamed a calm relay for its peers' polls

- **Found by:** The simulation: seeds 2001755, 2007497 and 5002130, about one in 7,000.
- **How it showed:** A balancer sent 301 polls and relays in 5 s, where 300 are allowed.
- **Cause:** The rule was out of date. In the last seed 150 were its own, which is the quiet rate, and the rest were polls and answers that it carried for two peers. Since [detours_starve_each_other](detours_starve_each_other.md) a relay with no trouble of its own has a fixed budget of 10,000 a second for that, on purpose.
- **Fix:** The rule is as it was for a balancer whose own polls are over 5% above the quiet rate, and holds the relays of one that is not to that budget. The peers' polls are still held to their own bound.
- **Test:** `hover-sim --seeds 100 --sabotage eager-retries` still fails.
