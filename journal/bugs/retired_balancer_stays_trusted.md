# A retired balancer's address stayed trusted

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** With the address out of fleet.toml and every node restarted, a gate answered 3 of 3 keyless SYNs from it.
- **Cause:** Nothing was ever taken from the table of trusted hosts, and each gate's process inherited it.
- **Fix:** A gate trusts an unlisted balancer for a minute after each poll. A new process calls those that it inherits, and drops any that has not polled after 0.6 s. Silence counts only while another balancer is heard. Balancers forget an unlisted peer after ten minutes.
- **Test:** `tests/finds/channel/test_retired_balancer_stays_trusted.py`.
- **Cost:** An unlisted balancer that is slow to answer a restarted gate loses its packets for that gate until its next poll.
