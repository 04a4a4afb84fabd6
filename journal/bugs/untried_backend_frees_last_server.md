# A backend that had not tried its server stood in for a port's last one

- **Found by:** A model tester, on 0.6.1. 0.6.0 has it too.
- **How it showed:** A backend with a frozen server or a firewall was brought in, and the port's last sound one was drained at once. That succeeded, and none of 20 new clients was answered.
- **Cause:** The guard took an answer with no fault for a yes. A gate needs up to 1.3 s to find these two.
- **Fix:** A gate says while a door is on trial. That ends once a probe is answered and a thread waits to accept, or else after 15 looks. The guard waits for it, if no other backend serves the port.
- **Rejected:** The 3 s that `--wait` allows, which would delay every such drain, and each first one after a controller's restart.
- **Test:** `tests/finds/changes/test_untried_backend_frees_last_server.py`.
- **Cost:** Such a change can wait 2.5 s, not 1 s.

## A new door took an old one's answer

- **How it showed:** The test's firewall case failed in a whole run of the checks, and in 3 runs of 12 alone. The drain was accepted, and no new client was answered.
- **Cause:** The programs keep a probe's answer under its door's index, until the next look. When a backend changed pool in that tenth of a second, the new door at that index took the answer for its own, and its trial ended at once. One look in five has an answer waiting.
- **Wrong guess:** We suspected that the test's wait of 2 s had been added for this very failure. It was for another: there the drain was refused, and phones dialled before the balancers' next poll. 60 runs without the wait did not show that again, but nothing orders the two, so it stays.
- **Fix:** A door that has a new index discards the answer that it finds there, and is probed at once. That also covers doors that shift when a port is added or dropped, and a new process. Each door first takes the answer at its old index: a model tester saw that, without this, services added in quick succession made sound doors seem blocked.
- **Test:** `ANewDoorIsNotGivenTheAnswerOfTheOneWhosePlaceItTakes` in `tests/unit/gate_health_test.cpp`.

## The trial ran out before a frozen server was found

- **How it showed:** Once that was fixed, the frozen case failed 5 runs of 15 on busy cores, in the same way.
- **Cause:** A gate knocks at every sixth look at a port that no thread attends, and a draining gate went on counting. So its first knock after an `undrain` could come at the sixth look and not the third, and the 15 looks were over before that connection had waited its ten.
- **Fix:** The count stands still while the gate may not knock, and a trial does not run out while a connection waits.
- **Test:** `AServerThatFrozeDuringADrainIsOnTrialUntilThatIsFound`, in the same file.

## One list that returns a backend and drains the last

- **Found by:** Reading the guard, for the two above.
- **How it showed:** One `apply` undrained a backend whose server had frozen, and drained the port's last sound one. It was accepted.
- **Cause:** The survey left out the trials of backends that were not active when it was taken. So did one from just before another operator's `undrain`.
- **Fix:** It has them all. A draining gate does not knock, so its trial ends only if a thread waits to accept.
- **Cost:** If the server has no such thread, or is busy just then, the list is refused, and the `undrain` must come first.
- **What failed:** At first the guard waited for that trial, which cannot end. A model tester found that `hover` then blamed the quorum, after 5 s. The refusal now comes at once.
- **Test:** `test_nor_does_one_that_the_same_list_returns`.
