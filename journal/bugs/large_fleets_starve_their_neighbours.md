# A scenario failed when two large fleets started beside it

- **Found by:** CI, in `lossy-full-size` without stamps. It had failed once before on a busy machine, and was put down to that load alone, wrongly.
- **How it showed:** 14 phones waited over 10 s. The lab's own router had not emptied its queues for 8.8 s and had dropped 9,340 packets, with every core busy.
- **Cause:** The tests' schedule. That stall began seconds after `deploy-skew` and `change-storm` began to start 400 gates beside it, each of which has its programs verified. Three runs on a quiet machine passed, with the router at most 0.3 s behind. Beside `change-storm` and nothing else it passed too, but the router dropped 3,168 packets.
- **Fix:** Those three scenarios run alone. Their limits, timing, load and seeds are unchanged.
- **Cost:** About three minutes of CI.
- **Test:** `tests/system/test_scenarios.py`.
