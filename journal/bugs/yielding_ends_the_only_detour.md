# A balancer yielded to peers that depended on it

- **Found by:** A model tester, on e75b676.
- **How it showed:** Two balancers of three were cut off from the backends, and detoured through the third. A port was added that its firewall lacked. It withdrew, and all 30 phones on the old port hung, while the status read "served by 3".
- **Cause:** `Peers::count_faults` takes a peer for sound whatever gates it reaches, and a balancer that has yielded for a fault of its host relayed nothing.
- **Fix:** It still relays, as one does that has left for its lost gates. Detours come to its data port, so its fault does not touch them.
- **Test:** `tests/finds/withdrawal/test_yielding_ends_the_only_detour.py`.
