# Bounced SYNs kept to a dead path

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** With a backend at its cap and a quarter of its paths dead, 67 to 88 of 600 clients got no answer in 20 s.
- **Cause:** A bounce kept its outer ports, so all of a flow's bounces took one path, which nobody measures.
- **Fix:** Its source port changes every 0.2 s, among the 16 that balancers use.
- **Test:** `tests/finds/paths/test_bounced_syns_keep_to_a_dead_path.py`.
- **Cost:** A bounce on a dead path still costs that try.
