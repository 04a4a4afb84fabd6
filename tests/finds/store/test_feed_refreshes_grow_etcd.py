"""N33, N34: each refresh of a block list adds about twice its size to every etcd's memory, which is not given back.

The same 50,000 IPv6 addresses are blocked again 80 times, as a job that follows a feed would. What is stored never
grows. But etcd keeps thousands of Raft entries in memory, whatever their size. In the control, the feed has 50 lines.
"""

import ipaddress
import random

from routed_kit import TRIGGER, A, fleet  # noqa: F401


@TRIGGER
def test_etcds_memory_does_not_grow_with_the_refreshes(fleet, trigger):  # noqa: F811
    def etcd_mib_after(refreshes):
        for _ in range(refreshes):
            fleet.say("block add --file /mnt/feed --for-s 86400")
        return int(fleet.sh(fleet.controllers[0], "ps -o rss= -C etcd")) >> 10

    fleet.start(backends=1)
    fleet.echo(A)
    fleet.join(A)
    network = ipaddress.ip_network("3fff::/20")
    fleet.write("/mnt/feed", "\n".join(str(network[random.getrandbits(108)]) for _ in range(50_000 if trigger else 50)))
    print(early := etcd_mib_after(20), late := etcd_mib_after(60))
    assert late - early < 40
