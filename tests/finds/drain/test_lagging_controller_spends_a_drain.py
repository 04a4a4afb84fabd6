"""B9, D2. A backend is drained and switched off. One controller is cut off while it is repaired and undrained.
Trigger: the next drain reaches that controller just before the cut heals. It is acknowledged, but is recorded as spent,
so its deadline never ends the connections. In the control it comes after the cut has healed.
"""

import time

from commands_kit import CASES, CHAT_PORT, Phones, Services
from control_kit import LabPlane


@CASES
def test_a_drain_through_a_lagging_controller_keeps_its_deadline(lab, tmp_path, trigger):
    fleet = Services(lab, tmp_path, backends=3, balancers=1)
    repaired, phones = fleet.addresses[0], Phones(fleet.lab)
    fleet.must("backend", "drain", repaired, "--wait")
    fleet.lab.do("kill", "backend:0")
    time.sleep(5)

    others = "control:0,control:1,balancer:0,backend:0,backend:1,backend:2"
    fleet.lab.do("partition", "control:2", f"from={others}", "for_s=16")
    heals_at = time.monotonic() + 16
    fleet.lab.do("start", "backend:0")
    fleet.must("backend", "undrain", repaired, "--wait")
    held = phones.dial(60, fleet.chat, CHAT_PORT).get("backend:0")
    assert held and time.monotonic() < heals_at - 0.5

    time.sleep(heals_at - time.monotonic() + (-0.5 if trigger else 5))
    with LabPlane(fleet.lab) as plane:
        plane.change("drain", [repaired], nodes=[2], deadline_s=2)
    time.sleep(12)
    left = phones.ask().get("backend:0")
    assert not left, f"BROKEN: {left} of {held} outlive the deadline by 10 s\n{fleet.must('status')}{fleet.must('log')}"
