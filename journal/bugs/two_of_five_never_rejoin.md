# Two of five controllers never rejoin

- **Found by:** A model tester, on e2170fb.
- **Promise:** P3, P2. configuration.md allows up to 7 controllers.
- **How it showed:** Two of five controllers rebooted together, or one while another was down. None had rejoined after 25 s, and when one more was killed no change was taken, though in the first case four ran. The logs say "unhealthy cluster" and "waits for another member to finish rejoining". Two that started in the same instant got through in one run of two, so the test starts them a second apart. One that rebooted alone rejoined, and changes went on.
- **Cause:** `EtcdMember::rejoin` (`src/daemon/controller/etcd_member.cpp`) removes its own seat, and etcd then adds no learner while any voter is out of reach. The second member is such a voter, and keeps its seat until the first has finished. The other three have a quorum, so nobody founds.
- **Fix:** With more than three controllers, etcd runs with `--strict-reconfig-check=false`. With three the check never stands in the way of a quorum, so it stays.
- **Test:** `tests/finds/store/test_two_of_five_never_rejoin.py`.
- **Cost:** Only the controllers' own rule then guards the seats. It is not atomic, and was not before: two that look at the same moment may both give theirs up, and until one is back a change may be on only two disks of five.
