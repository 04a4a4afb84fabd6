# A SYN flood grew a balancer

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** 800,000 fake SYNs grew a balancer by over 4 MB, for 35 to 70 minutes.
- **Cause:** Gates claim each bucket in which they have answered a SYN, and a balancer allocated a list for each of the 262,144 buckets.
- **Fix:** A bucket keeps up to eight bytes where its pointer was, which is two gates' whole-bucket claims. The same flood now adds 8 KB.
- **What is left:** A bucket that a third gate claims is allocated as before, so a flood across several changes of the table can still cost some megabytes, once. In a large fleet every bucket is allocated already.
- **Cost:** A branch for each read of a bucket.
- **Test:** `tests/finds/floods/test_syn_flood_grows_balancer.py`.
