# Going back to 0.3.0 and upgrading again opens a removed port

- **Found by:** A model tester, by following the manual from 0.3.0 and back. [second_upgrade_drops_a_port](second_upgrade_drops_a_port.md) names it as a cost, but the manual does not.
- **Promise:** B11, C11 and K7.
- **How it showed:** A port was added and removed by `hover settings`. After the way back and a second upgrade, phones were served on it, and the log had a change by `fleet.toml` that nobody had asked for.
- **Cause:** The way back writes the removed ports into `fleet.toml`, so that their connections last. 0.3.0 then opens them, and at the next upgrade `note_file_settings` takes them for ports that the file has gained. A port stays among the removed ones until a forced change needs its place, so this opens ports that were shut long ago.
- **Fix:** The upgrade leaves out a gained port that the set lists as removed.
- **Cost:** Such a port that was really wanted under 0.3.0 must be added again.
- **Retired:** From 0.6.0 on, programs of 0.3.0 and 0.4.0 cannot run in the fleet, so this cannot happen. Its test was `tests/finds/operator/test_way_back_reopens_a_port.py` at 63c55b6.
