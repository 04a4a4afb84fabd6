# A balancer that had seen a SYN long ago ignored its peers' copies

- **Found by:** A model tester, on 0.6.1 before its release.
- **How it showed:** Flows moved away and back across an undrain, and 28 to 46 of 240 phones that were still dialling broke.
- **Cause:** A memory of over 3.6 s sent the SYN straight to the table's choice.
- **Fix:** After a change, the peers are asked first. We did not offer it to the former gates, since one whose replies are lost would then keep its clients for 8 s.
- **Test:** `tests/finds/placement/test_old_copy_stops_the_offer.py`.
- **Cost:** Such a SYN waits for the peers' replies, or 0.1 s if one is down.
