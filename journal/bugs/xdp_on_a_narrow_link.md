# XDP sent frames that its own link dropped

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** 9 to 14 of 40 phones hung at their first full-size segment.
- **Cause:** XDP compared with the fleet's MTU alone.
- **Fix:** It is told the device's too, and passes larger packets to the threads, which fragment.
- **Test:** `tests/finds/paths/test_xdp_on_a_narrow_link.py`.
- **Cost:** One comparison for each packet.
