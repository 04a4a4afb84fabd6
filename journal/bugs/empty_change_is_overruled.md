# "Already so" is reversed by a returning balancer

- **Found by:** A model tester, on 1ff155f.
- **Promise:** B11, D4, D5.
- **How it showed:** Two disks were lost, the last one lagged, and the balancer with the newest set was down. `hover backend undrain` said "Already so" and exited 0. When the balancer returned, the backend was draining. A drain was likewise undone. After any other change, both held.
- **Cause:** `Batch::add` (`src/control/batch.cpp`) opens the epoch only if the request would alter the recovered set, which is the very set that is in doubt.
- **Fix:** Any request that succeeds opens the epoch, whether or not it alters the set.
- **Test:** `tests/finds/changes/test_empty_change_is_overruled.py`.
- **Cost:** Nothing.
