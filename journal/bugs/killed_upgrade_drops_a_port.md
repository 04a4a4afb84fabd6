# A crash during an upgrade dropped what fleet.toml had gained

- **Found by:** Model testers.
- **How it showed:** A fleet gained a port while it was back on 0.3.0. At the next upgrade the controllers were killed before they had a quorum, and the port never reached the set.
- **Cause:** A controller noted the file as seen, and kept what it had gained only in memory.
- **Fix:** It writes that down first, with a request id, and asks at every start until a quorum has ruled.
- **Retired:** From 0.6.0 on, programs of 0.3.0 and 0.4.0 cannot run in the fleet, so this cannot happen. Its test was `tests/finds/operator/test_killed_upgrade_drops_a_port.py` at 63c55b6.
