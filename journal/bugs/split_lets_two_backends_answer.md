# A change of pools let two backends answer one SYN

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** A `service split` or a backend's move to another pool, and one balancer's crash, broke up to 43 of 60 connected phones behind a NAT.
- **Cause:** A SYN was offered only to former choices within the pool that its door draws now, and only if they were still in it.
- **Fix:** Balancers [keep former splits and tables](../syn-copies.md#splits-pools-and-sizes) for 8 s, and offer the SYN to their choices too.
- **Test:** `tests/finds/placement/test_split_lets_two_backends_answer.py`.
- **Cost:** For 8 s after such a change, up to 2,000 SYNs a second at each balancer pass through its control thread.
