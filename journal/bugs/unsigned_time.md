# Any node can set the clock that lifts blocks

- **Found by:** A model tester, reading 0.6.0.
- **How it showed:** It was read from the code, and not run: a balancer took the time from any status.
- **Cause:** The time had only the MAC that every node can make.
- **Fix:** A balancer sends the controllers a nonce, and believes only their signed answer to it, within 2 s. A signature alone would let an old time be replayed.
- **Test:** `FleetClock.BelievesOnlyAControllersAnswerToItsPresentQuestion`.
- **Cost:** A signature at each controller every 2 s for each balancer. Under 0.6.0 controllers, an upgraded balancer uses its host's clock.
