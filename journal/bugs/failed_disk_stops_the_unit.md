# On a failed disk, systemd cannot start a gate again

- **Found by:** A model tester, on 0.6.0, under systemd 252 in the emulator.
- **How it showed:** The file system of `/var/tmp` was shut down, so that it gave I/O errors, and the gate was killed. Every restart ended with "Failed to run 'start-pre' task: Input/output error". A gate is meant to go on answering lookups even if its disk has failed.
- **Cause:** `PrivateTmp=yes` makes systemd create a folder in `/var/tmp` before each start. It forgives a full or read-only disk, but no I/O error. With `PrivateTmp=no` the gate starts. `StateDirectory` stops the unit likewise if the state folder is missing and `/var/lib` is read-only.
- **Test:** `tests/system/test_package.py` holds the units to that. `tests/system/under_systemd.sh` restarts a gate and a balancer on a failed disk, under real systemd.
- **Fix:** Only the controller's unit has `PrivateTmp`. Gates and balancers write no temporary files, and `ProtectSystem` keeps both folders read-only. As a cost, they can now read what is public there. `ProtectProc` and `RemoveIPC` make up for that in systemd's audit. A first start still needs its state folder.
