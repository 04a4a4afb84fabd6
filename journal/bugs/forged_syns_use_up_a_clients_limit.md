# Forged SYNs use up a client's allowance (open)

- **Found by:** Reading, when the limit was built.
- **How it shows:** With `--syns-per-source`, whoever forges a client's address at more than the limit keeps that client from connecting.
- **Cause:** A balancer counts SYNs by their source, which nothing has proved.
- **Why this limit cannot be mended:** In one run a host sends 1,000 SYNs a second. In another it sends one, and a forger sends the other 999. The balancer gets the same bytes in both. It must pass only N in the first, and would have to pass that very one in the second.
  Waiting does not help, since a forger can repeat each SYN as TCP does. Only an answer tells them apart, and an answer is what the limit withholds.
- **What failed:** [A second allowance for SYNs that come again](../experiments/repeated-syns-pass-the-limit.patch). The client was then answered in 9 tries of 10. It was answered in none once the forger sent each fake twice, and a real host could get twice its limit.
- **What would end it:** A limit on finished handshakes. That is another setting, which would let every SYN reach a gate. It was not built.
- **Meanwhile:** The limit is off by default, and `hover exempt` spares an address.
- **Test:** `tests/finds/floods/test_forged_syns_use_up_a_clients_limit.py`, marked.
