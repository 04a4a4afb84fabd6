# A restarted gate falls silent while it waits for the network lock

- **Found by:** The [independent check](../independent-check.md), in a whole run of the tests.
- **How it showed:** A gate answered polls and lookups from 0.5 s after its restart. About a second later it answered nothing for at least 0.5 s, with no fault in force, and five clients without stamps each lost a try.
- **Cause:** It answered while its programs were verified, and then set up its host on the same thread. That waits dozens of times for the kernel's network lock, which [others held](../network-lock.md) for 1.2 s just then. The gate logged that it was up 2.1 s after its start, and 0.09 s after the last of those spells.
- **Fix:** The first set-up has a thread of its own, as the later ones had. Meanwhile the gate answers and invites no new clients. It reports no counts of arrivals until its own programs are in place.
- **Options that lost:** Staying silent until the host is set up would satisfy the checker, and make every client that needs a lookup wait longer. Running the whole loop meanwhile would report the backend as blocked, since the old programs note the answers to health probes where the new process does not look.
- **Cost:** Until the gate has opened its device it cannot reset an orphan. That client is now reset at its next try, where the request used to wait in the queue.
- **Test:** `tests/finds/host/test_network_lock_silences_new_gate.py`.
