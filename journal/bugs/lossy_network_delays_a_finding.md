# On a lossy network a failed backend stays in for over 2 s (open)

- **Found by:** [The measurements of large fleets](../health-at-scale.md): 4.5 s at 30% loss, and 2.4 s when a third of 10,000 backends fail at once. A later run with 48 balancers and 1,800 gates took 2.9 s, and two smaller fleets 1.8 s.
- **Cause:** A gate is given up only after several missed polls, and the budget for extra polls is soon spent. Most balancers are in time, so it shows only if every one is checked.
- **What failed:** [Six times that budget](../experiments/more-spare-polls.patch). With a third of the packets lost, all 32 balancers were then in time. But a troubled network got five times the quiet rate of polls, where twice is the limit that keeps polls from congesting it.
- **On paper:** At 30% loss each way, a sound gate misses half of its polls. Giving it up after fewer would leave sound backends out all the time.
- **Test:** `LargeFleetTest.ARackIsLeftOutInTwoSecondsThoughTheNetworkLosesManyPackets`, marked.
- **Status:** Open.
