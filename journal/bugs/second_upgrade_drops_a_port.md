# A second upgrade dropped a port

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** A fleet went back to 0.3.0, gained a port in `fleet.toml`, and was upgraded again. The port was gone.
- **Cause:** The first visit's settings stayed in the set, and the file only seeds a set that has none.
- **Fix:** A controller notes what its file says. If an older release has run in its folder since, the ports and families that the file has gained are added to the set.
- **Retired:** From 0.6.0 on, programs of 0.3.0 and 0.4.0 cannot run in the fleet, so this cannot happen. Its test was `tests/finds/operator/test_second_upgrade_drops_a_port.py` at 63c55b6.
- **Cost:** A port that was added to the file under 0.4.0, where it did nothing, is opened too. So is a removed port that the way back wrote into the file.
- **Not covered:** A fleet whose first visit was to 0.4.0 has no such note. A changed address, deadline or MTU is only reported in the log.
