# Testing: what is left

Done: [the quick tier and a denser queue](tiers.md), the one-bug tests' folders, and [one of two failures](fresh-clone.md) from a fresh clone.

| Left | Notes |
| --- | --- |
| The independent check can fail by chance | [Four ways](fresh-clone.md): long waits that are not traced, a try that a stalled balancer drops in a flood, SYNs whose waits add up, and TCP's backoff. Its limits are unchanged. If it fails, keep the record, which is in the test's folder |
| `costs.txt` | A new test counts as 30 s on 1.3 cores, and as quick, until it is timed. Run `make test-all ALSO='lint sanitize' PYTEST_ADDOPTS=--write-costs` on a quiet machine |
| A shorter whole | The tests that have cores of their own use a third of them, and take 14 of the 28 minutes. [Three ideas](tiers.md#not-done) |
| Cheap checks come last | The queue starts the longest first, so mypy and the unit tests report in the last minutes. Run `make lint` and `make test` before `.ci/run` |
| One slow unit test | A sanitized shard took 957 s and ended the run, 70 s after all else. Without the sanitizers it spent over 30 s in `Word.EighteenHundredGatesShareAFewReads`, which used to run on format 1. A job now counts as hung after 3,000 s, where it was 1,800 |
| Shared fleets | No one-bug test has been joined to another yet. The runner keeps a module's tests together only if their fixture is called `wire` |

## Traps

- A background job gets next to nothing on cores that other work fills. Beside a build, the simulation's parts take many times as long.
- A run of 100 jobs or more fills the machine's [XDP dispatcher](../network-lock.md), so take no benchmark beside it.
- A real-time thread that imitates stolen time may also stall whoever holds the network lock, and so every other lab on the machine.
