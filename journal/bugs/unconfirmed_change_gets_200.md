# The API answered 200 to a change that was not in force

- **Found by:** Reading, after [a model tester's find](island_ignores_drain.md).
- **How it showed:** A gate and a balancer were cut off together, and went on taking clients. A drain got a plain 200, so only a script that read `balancers_behind` could know. `service remove` waited for no gate, and exited 0.
- **Cause:** Only `hover` judged the answer, and only drains were confirmed.
- **Fix:** Such an answer has the status 202. A service's removal is confirmed by the gates of its pools, as a drain is.
- **Rejected:** A 5xx status, which tells a client that the change may not have been committed.
- **Test:** `tests/finds/changes/test_unconfirmed_change_gets_200.py`.
- **Cost:** A client that expects exactly 200 must learn the new status. `service remove` takes one poll longer, or 0.4 s if a gate is silent.
- **With 0.6.0's `hover`:** We cut a gate and a balancer off for 6 s, and ran its `drain` against each release's controllers. Without `--wait` it exits 1 after 1.6 s against both. With `--wait` it used to succeed as the cut healed, and now exits 1 at once, saying that the change stands. It takes only a 200 for success, gives up on an answer after 5 s, and sends the same request either way. A script may send that too, so the only way to spare it is the 200 that was the bug.
