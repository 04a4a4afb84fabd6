# On a lossy network a failed backend stays in for over 2 s (open)

- **Found by:** The measurements of large fleets: 4.5 s at 30% loss, and 2.4 s when a third of 10,000 backends fail at once.
- **Cause:** A gate is given up only after several missed polls, and the budget for extra polls is soon spent.
- **On paper:** At 30% loss each way, a sound gate misses half of its polls. Giving it up after fewer would leave sound backends out all the time, and more polls would add load just when the network is in trouble.
- **Test:** None yet. Three unit tests with 30% loss, of up to 48 balancers and 1,800 gates, each found every failed gate left out at one balancer after 2 s. So they do not show [what was measured](../health-at-scale.md).
- **Status:** Open. No fix has been built.
