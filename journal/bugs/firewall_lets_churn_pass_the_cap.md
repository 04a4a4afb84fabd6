# Behind a firewall, churn can pass a cap

- **Found by:** A model tester, in the fix for [cap_counts_closed_connections](cap_counts_closed_connections.md).
- **How it showed:** A backend had a stateful firewall and a cap of 20, and 60 clients came and went on starved cores. Its server held 21 to 24 at once in 14 runs of 37. It never did without the firewall (8 runs), or on 0.6.0 (30 runs).
- **Cause:** In a splice, a phone's ACK and its first bytes can finish the host's handshake on two cores. Each makes a socket, and the kernel closes the loser's. The tracepoint took that for the connection's end and gave its place back, which the real end did again. We found this by reading, and did not trace the kernel.
- **Test:** `tests/finds/placement/test_firewall_lets_churn_pass_the_cap.py`. Without the fix its server held 27.
- **Fix:** The tracepoint ignores a socket that closes before it was established. The first script then passed the cap in none of 36 runs, against 4 of 12 just before. Our first guess, a leak in the script's own count, was wrong: all 21 sockets were established.
