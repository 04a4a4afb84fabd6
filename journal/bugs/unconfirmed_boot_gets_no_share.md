# A backend that boots without a quorum gets no share

- **Found by:** The independent check, on 0.6.0. It is the price of the fix for [old_disk_on_an_island](old_disk_on_an_island.md).
- **How it showed:** One of three backends went down, then the controllers did, and the backend booted. It got none of 90 new clients, and the others got half each.
- **Cause:** A balancer cannot tell that boot from one whose old disk lacks a drain.
- **What was tried:** [unconfirmed-boots.md](../unconfirmed-boots.md) has the rules. Trusting the disk, as 0.5.0 did, gave a drained backend 20 of 40 clients. Going by the last boot's own word mended the case in which the controllers fail first.
- **Why the rest stays:** In one run the controllers are down. In the other they are only cut off, have drained the backend while it was out of its balancer's hearing, and its disk has been put back. Every node in the balancer's reach has the same disk and gets the same bytes. The first run needs clients sent there, the second forbids it, and the cut can outlast any wait. Uneven shares are the lesser harm.
- **Test:** `tests/finds/placement/test_unconfirmed_boot_gets_no_share.py`, which is marked.
- **Status:** Open.
