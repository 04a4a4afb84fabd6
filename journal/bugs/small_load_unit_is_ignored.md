# Every load under 0.002 read alike

- **Found by:** A model tester.
- **How it showed:** With loads in seconds of waiting, a server whose connections cost three times as much held 198 of 600.
- **Cause:** The gate kept whole thousandths. The fix for [large loads](large_load_unit_is_ignored.md) had mended only the other end.
- **Fix:** The gate also sends the load as a double, in a field that 0.6.0 skips. That replaces the field for large loads.
- **Cost:** Ten bytes in each answer to a poll, if the server reports a load.
- **Test:** `ReportedLoad.ReachesTheControllerInAnyUnit...`. The tester's own test takes 80 s, so it is not in the suite.
