"""N7, N6, P9. A backend is cut off, and the operator switches eviction off shortly before it is due. Trigger: one
controller loses its link for 1.2 s just then. It still counts as having a quorum when the time comes, and
queues the forced removal. That is committed after the cut, though the store now says never to evict. The control has
no such cut."""

import time

from plane_kit import CASES
from control_kit import LabPlane


@CASES
def test_nothing_is_evicted_once_eviction_is_off(lab, trigger):
    fleet = lab(balancers=1, backends=10)
    with LabPlane(fleet) as plane:
        def evict_after(seconds, node):
            return plane.insist("/v1/changes", {"op": "settings", "evict_silent_after_s": seconds}, [node])

        late = []
        for turn, wait_s in enumerate((4.6, 4.9, 4.3, 4.75)):
            leader = plane.leader()
            cut, address = (leader + 1) % 3, fleet.address(f"backend:{turn}")
            evict_after(5, leader)
            time.sleep(2)
            fleet.do("partition", f"backend:{turn}", "from=control:0-2,balancer:0", "for_s=9")
            time.sleep(wait_s)
            if trigger:
                others = ",".join(f"control:{node}" for node in range(3) if node != cut)
                fleet.do("partition", f"control:{cut}", f"from={others},balancer:0,backend:0-9", "for_s=1.2")
            evict_after(0, leader)
            time.sleep(5)
            log = plane.read("/v1/log")["log"]
            off = max(place for place, entry in enumerate(log) if entry["op"] == "settings")
            if late := [entry for entry in log[off:] if entry["op"] == "remove" and entry["count"]]:
                break
        assert not late, f"BROKEN: {address} was evicted after eviction was switched off: {log[off]}, then {late}"
