# The controllers overrule a silent balancer by themselves

- **Found by:** A model tester, on 1ff155f.
- **Promise:** B11, P7.
- **How it showed:** Two disks were lost, the last one lagged, and of two balancers only the older ran. No operator made a change. The controllers finished an old removal, or asked for a new signature, and that opened an epoch. When the other balancer returned, its 10 acknowledged adds were gone. With no such chore they were all taken back.
- **Cause:** `Committer::may_commit` (`src/control/committer.cpp`) holds back `finish` and `rekey` only while no balancer at all is heard, and `Batch::add` opens the epoch for any change.
- **Fix:** They are held back while the store may have lost changes and any listed balancer is silent.
- **Test:** `tests/finds/store/test_controller_overrules_silent_balancer.py`.
- **Cost:** After a power cut with a balancer down, a removal is not finished, nor the set signed afresh, until it returns or an operator makes a change or [retires a key](power_cut_stops_new_signature.md).
