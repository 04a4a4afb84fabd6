# A burst of loss that has ended takes a balancer out for 30 s

- **Found by:** The simulation, in three of 6,000 new seeds (6003304, 6003868 and 6005803).
- **How it showed:** The whole fabric lost a quarter of its packets for 0.4 s. One balancer left ECMP 1.3 s after the last lost probe, and stayed out for 30 s. No connection broke.
- **Cause:** Loss on the link from the router is counted over a window of 2 s, and a balancer leaves once that figure has stood for 1.2 s. So a short burst could outlast the wait. Its peers had drawn fewer lost probes, and seemed to do better.
- **Fix:** The figure counts only while a probe has been lost in the last half second. A link that loses 15% does so in over 99% of its trains.
- **Test:** `RouterLinks.NobodyLeavesForABurstOfLossThatHasEnded`. Its first form, 40% for 0.6 s, passed without the fix, since the clean trains that follow diluted the loss in time.
- **Status:** Fixed.
