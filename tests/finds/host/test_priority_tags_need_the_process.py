"""C3. A switch or a card puts a priority tag (VLAN 0) on a backend's frames, which Linux treats as no tag. The gate's
filter leaves every tagged frame alone, so each packet takes the way through the gate's process, and nothing says so.
While that process is down, every connection hangs. In the control the frames have no tag."""

import hosts
from conftest import eventually
from hosts import BACKENDS, NEW_FLEET, Phones
from networks_kit import BACKEND, TRIGGER, faults, on_the_wire

site = hosts.site


@TRIGGER
def test_connections_in_priority_tagged_frames_outlive_the_gates_process(site, trigger):
    for host in BACKENDS:
        on_the_wire(site, host, "bpf_skb_vlan_push(frame, __builtin_bswap16(0x8100), 0)" if trigger else "")
    site.follow(*NEW_FLEET)
    eventually(lambda: site.next_hops() == [3, 3])
    phones = Phones(site)
    phones.ask("idle 20")
    named = faults(site, BACKEND)
    for host in BACKENDS:
        site.sh(host, "systemctl kill -s KILL windhover-gate")
    failures = phones.tell("check")["failures"]
    assert not failures, f"BROKEN: {len(failures)} of 20 phones had no answer for 20 s, and doctor had found {named}"
