"""A11, deploy.md: "`undrain --wait` fails unless the backend serves again, so a bad build stops at the first backend."
Trigger: the backend is in the idle pool of a blue and green pair, which no service names. Its new build does not
listen. The backend reads `up` and `serving`, the wait succeeds, and the split that follows leaves the service with no
server. In the control the service names the pool with 0%.
"""

from commands_kit import CASES, CHAT_PORT, Phones, Services


@CASES
def test_undrain_wait_fails_for_a_server_that_listens_nowhere(lab, tmp_path, trigger):
    fleet = Services(lab, tmp_path)
    green = fleet.addresses[1]
    fleet.must("backend", "add", green, "--pool", "green")
    if not trigger:
        fleet.must("service", "split", "default", "default=100", "green=0")
    fleet.must("backend", "drain", green, "--wait")
    fleet.restart_server("backend:1", ports=[])

    done = fleet.cli("backend", "undrain", green, "--wait", "--timeout-s", "8")
    entry, answers = fleet.backend(green), None
    if done.returncode == 0:
        fleet.must("service", "split", "default", "green=100")
        answers = Phones(fleet.lab).dial(20, fleet.chat, CHAT_PORT)
    assert done.returncode == 1, (f"BROKEN: the wait exited 0, with health {entry['health']!r} and serving "
                                  f"{entry['serving']}. After the split, new phones got {answers}")
