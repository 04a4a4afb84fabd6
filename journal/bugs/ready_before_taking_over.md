# A restarted balancer asks for traffic that its predecessor's program then forwards

- **Found by:** The [independent check](../independent-check.md), on 15158a8, in one of its first ten runs on a busy machine.
- **How it showed:** A balancer was killed just as a backend's data port was blocked. Its next process knew of that and said ready, and then a SYN went to the blocked backend (H3). For 0.1 s its packets bore two versions of the set.
- **Cause:** The new process put its XDP program in place only after it had said ready. That takes the kernel's network lock: 25 ms on an idle machine, and 200 ms here. Meanwhile the old program placed SYNs by the tables that it was left with, however old.
- **Fix:** It takes over first, and asks for traffic then. It waits for that at most 0.5 s, since a balancer that stays out for a lock costs more than a few SYNs that must come again.
- **Options that lost:** An old program that stands down by itself would end what it is there for: forwarding while a router still sends to a balancer whose process is gone.
- **Cost:** A restarted balancer returns two or three ticks later, and at worst 0.5 s.
- **Test:** `tests/finds/withdrawal/test_ready_before_taking_over.py`. Without the fix, ready came first in 4 restarts of 4.
