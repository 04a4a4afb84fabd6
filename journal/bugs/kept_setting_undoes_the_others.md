# Keeping one setting undoes all the others

- **Found by:** A model tester, on 1ff155f.
- **Promise:** B11, K2, P9.
- **How it showed:** The service had been given another IPv4 address, an IPv6 address and a longer deadline. All disks were lost, the fleet was founded again, and a port was added. When the backup was restored or the balancer returned, the IPv4 address and the deadline were `fleet.toml`'s again, and IPv6 was gone. Without the new port all three came back.
- **Cause:** `changes_since` (`src/control/footing.cpp`) takes any changed note for a change of every setting, and applies them all with `force`. The others came from the file.
- **Fix:** Only the settings that the log shows to have been changed are made again, each by itself.
- **Test:** `tests/finds/changes/test_kept_setting_undoes_the_others.py`.
- **Cost:** A change of ports also opens again any port of `fleet.toml`'s that the old set had removed.
