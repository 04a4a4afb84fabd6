# `hover doctor` refused a large fleet's stored set

- **Found by:** A model tester, on c9ce962.
- **Promise:** It worked in 0.5.0.
- **How it showed:** By reading. The check of a node's settings read 2 MB at most. A full service's records take about that, and a balancer's file grows to twice their size.
- **Cause:** The limit was format 1's.
- **Fix:** It has the balancer's limit.
- **Test:** None.
