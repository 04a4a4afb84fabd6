# A lone controller that was short of CPU founded etcd again and again

- **Found by:** Model testers.
- **How it showed:** With one controller, etcd was replaced whenever it had not answered for 6 s.
- **Cause:** That long without a quorum is taken for a cluster that cannot work. The patience grows only while foundings come to nothing.
- **Fix:** A lone member has 96 s, unless its etcd keeps exiting.
- **Cost:** A lone etcd that hangs is replaced 90 s later, and so is a cluster of three whose `fleet.toml` is cut down to one.
- **Test:** `tests/finds/store/test_slow_lone_controller_refounds.py`.
