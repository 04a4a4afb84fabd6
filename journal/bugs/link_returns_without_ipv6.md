# A balancer whose link returned never announced IPv6 again

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** The three balancers' links were set down and up. The router got three IPv4 next hops back and no IPv6 one, no IPv6 client could connect, and `hover doctor` passed.
- **Cause:** One IPv4 session carries both families, and BIRD chooses its IPv6 next hop only as the session comes up. The link's IPv6 address is still tentative then, so the next hop stays `::`. Doctor asked for `show route export`, which runs only the filter. The other tests' hosts have duplicate address detection off.
- **Fix:** The manual's BIRD file names the next hop. Doctor reads the session's next hop, and says what to add.
- **Test:** `tests/finds/host/test_link_returns_without_ipv6.py`.
- **Cost:** The packaged template cannot know a host's address, so an existing fleet must edit its own file. Doctor sees the lack only once it has struck.
