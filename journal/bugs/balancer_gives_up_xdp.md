# One passing fault ended XDP for good

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** After a flapping link, or another program on the device for a second, the balancer stayed in threads.
- **Cause:** Every error was taken for a fact about the device, and drops with no carrier were blamed on XDP.
- **Fix:** Another program is looked for at each round. A refused attach is tried again after 1 s, and a link that lost XDP's frames after a minute, both doubling up to an hour. Drops with no carrier are not counted.
- **Test:** `tests/finds/host/test_balancer_gives_up_xdp.py`.
- **Cost:** On a link that cannot carry XDP's frames, each new trial loses packets for a moment.
