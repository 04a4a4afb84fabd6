"""commands.md: "Every change ... is safe to repeat". Eviction spares a backend that was drained and then switched off.
Trigger: the drain is asked for again, by the command or by an `apply` of the same file. That answers "Already so", and
within half a second the backend is removed by force, so `undrain` fails after the repair. The control repeats nothing.
"""

import time

import pytest
from commands_kit import CASES, Services, backend_list


@CASES
@pytest.mark.parametrize("command", ["drain", "apply"])
def test_repeating_a_drain_does_not_remove_the_backend(lab, tmp_path, command, trigger):
    fleet = Services(lab, tmp_path, backends=4, balancers=1)
    repaired = fleet.addresses[0]
    listed = backend_list({one: {"state": "draining"} if one == repaired else {} for one in fleet.addresses})
    words = ("apply", fleet.write("list.toml", listed)) if command == "apply" else ("backend", "drain", repaired)
    fleet.must("settings", "--evict-silent-after-s", "5")
    fleet.must(*words)
    fleet.must("backend", "drain", repaired, "--wait")
    fleet.lab.do("kill", "backend:0")
    time.sleep(9)
    for _ in range(4):  # It is a race, which the eviction wins more often than not.
        if trigger and repaired in (one["address"] for one in fleet.backends()):
            fleet.must(*words)
        time.sleep(1)

    fleet.lab.do("start", "backend:0")
    time.sleep(3)
    done = fleet.cli("backend", "undrain", repaired, "--wait")
    assert done.returncode == 0, f"BROKEN: {done.stderr}{fleet.must('log')}"
