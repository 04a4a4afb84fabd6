# A balancer's restart lets two backends answer a SYN that was passed on

- **Found by:** A model tester, on 0.6.1 before its release.
- **How it showed:** A full backend passed on the SYNs of phones with a round trip of 2.8 s, behind a Linux NAT. One balancer's process restarted as places came free, and 6 to 27 of 120 phones broke after `connect`.
  Under `--balance connections`, with no cap and no change by the operator, a restart broke 4 to 12 of 240.
- **Cause:** `PassedSyns` tells balancers apart by their addresses. The new process does not know where the SYN went, and sends its copy to the table's first choice. That gate takes it for a SYN that has found no other backend, and answers if it now has room.
- **Test:** `tests/finds/record/test_restarted_balancer_forgets_passed_syns.py`.
- **Status:** Open.
