# `doctor` misled in three ways

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** It exited 0 on a controller whose process was dead, so the upgrade loop went on to stop a second. It failed for good on a backend that leaves a port to others. For an MTU that was too high it advised editing a file that is ignored.
- **Cause:** It never asked its own host's process, it took any shut port for a fault, and its advice predated `hover settings`.
- **Fix:** It asks the node's own process on every role, and compares that process's flow key with the file's. A port on which nothing listens in either family is a note, if another is served. The advice names `hover settings --mtu`.
- **Test:** `tests/finds/cli/test_doctor_misleads.py`.
- **Cost:** Only `hover status` knows that a shut port used to be served.
