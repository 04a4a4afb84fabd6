# Upgrading a 0.3.0 gate loses handshakes that its kernel had given up

- **Found by:** A model tester.
- **How it showed:** Phones connected under a 0.3.0 gate, and their last ACKs were lost until the kernel gave the handshakes up, which takes 63 s by default. The gate was then upgraded. When the phones were heard again they got neither an answer nor a reset.
- **Cause:** 0.3.0 keeps such handshakes for 15 minutes, across its own restarts. Today's gate does not read them.
- **Fix:** None. Putting 0.3.0's records into the SYN cache would not do. Their numbers are the kernel's and name no backend, so balancers would need a claim for each. Their phones were also told the kernel's window scale and timestamps, which a cache entry has no room for. So it needs a reader of 0.3.0's files and a third way to open a socket, for one upgrade.
- **Status:** Open. It was read through, and not built.
- **Retired:** From 0.6.0 on, programs of 0.3.0 and 0.4.0 cannot run in the fleet, so this cannot happen. Its test was `tests/finds/operator/test_upgrade_drops_old_handshakes.py` at 63c55b6.
