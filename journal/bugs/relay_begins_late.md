# A client waits over 10 s while its backend's replies are lost

- **Found by:** The simulation, in one of 1,200 new seeds with `--partition`.
- **How it showed:** `hover-sim --seed 7020135 --partition` cuts a gate's way to the router at 6.1 s, and one balancer's too. At 6.5 s a client dials from the port of a connection that this backend still holds. The backend's kernel answered all five SYNs with an ACK, and only the last, at 15.9 s, arrived.
- **Cause, in part:** A gate probes its way out only once a reply is repeated, and an answer to a SYN is no repeat. It sent no probe until 8.6 s. Most replies arrived from 9.5 s on. We did not trace why those at 9.5 and 12.7 s were lost: the relays may have lapsed, or one may have been the balancer without a router.
- **Test:** None but that seed.
- **Status:** Open. No fix was tried.
