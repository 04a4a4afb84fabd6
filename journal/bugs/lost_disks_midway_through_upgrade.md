# Two lost disks stop all changes midway through an upgrade

- **Found by:** A model tester, on 12e1dfc.
- **Promise:** P7, K6.
- **How it showed:** Two of three controllers had been upgraded from 0.4.0. One of those and the old one lost their disks. All three ran, and took no change in 30 s. The empty ones logged that they wait for every controller to answer, which all did. With all three upgraded, changes resumed.
- **Cause:** `choose_start` (`src/control/rejoin.cpp`) founds nothing while any controller is of an older release, and 0.4.0 recovers only from a disk of its own.
- **Fix:** If every other controller answers that it has no data, the one that has founds a cluster alone, and the others rejoin it as learners. 0.4.0 writes to any member that answers, so it could fill the new cluster before the first record does. The member therefore listens on port 2378 until it has that record, and then starts again.
- **Options that lost:** An ordinary founding by the two upgraded controllers has the same race, and does nothing if only one is upgraded.
- **Cost:** A controller of 0.4.0 may acknowledge a change from one disk until a second member votes, as in its own recovery.
- **Retired:** From 0.6.0 on, programs of 0.3.0 and 0.4.0 cannot run in the fleet, so this cannot happen. Its test was `tests/finds/operator/test_lost_disks_midway_through_upgrade.py` at 63c55b6.
