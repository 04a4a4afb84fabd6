# A balancer aborted when about 700 gates were detoured or had no process

- **Found by:** An experiment with more polls, which detoured most gates of a fleet of 800. 0.6.0 has the same code.
- **How it showed:** In a unit test with 1,300 gates whose processes are down, the balancer failed an assertion at its next report. Every balancer sees the same gates, so all would.
- **Cause:** The report lists those gates in one field, at two bytes each. A message is divided only between fields, so that one outgrew a datagram.
- **Fix:** The list goes in pages of 600, which controllers of 0.6.0 read too. We looked at the other messages' lists of ids and addresses for the same mistake.
- **Cost:** None.
- **Test:** `LargeFleet.EveryGateWhoseProcessIsDownIsReportedToTheControllers`.
