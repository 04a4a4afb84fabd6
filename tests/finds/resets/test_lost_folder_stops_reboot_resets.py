"""C5. A backend reboots while its phones have no signal, so they miss the heirs' resets. Every gate and balancer then
restarts, and the rebooted gate loses its folder twice. The phones have no timestamps, and must still be reset when they
speak. In the control the folder is kept."""

from conftest import eventually
from record_kit import EVERYTHING, TRIGGER, small_fleet, wait_for_all  # noqa: F401
from wire import BACKENDS, BALANCERS


@TRIGGER
def test_a_rebooted_gate_that_loses_its_folder_still_resets_its_phones(small_fleet, trigger):  # noqa: F811
    wire = small_fleet
    wire.activate(0)
    calls = wire.calls(20, timestamps=False)
    eventually(lambda: wire.gate_metric(0, "connections") >= len(calls))
    wire.lab.do("stop", "gate:0")  # So all its claims are on disk.
    eventually(lambda: wire.lab.sh("backend:0", f"flock -n {wire.gate_folder(0)} echo free", check=False))
    with wire.losing(received=EVERYTHING):
        wire.restart("backend", 0)
        for _ in range(2):
            wire.restart("gate", 0, disk="empty" if trigger else "kept")
        for nodes in f"gate:1-{BACKENDS}", f"balancer:0-{BALANCERS - 1}":
            wire.lab.do("kill", nodes)
            wire.lab.do("start", nodes)
    for call in calls:
        call.say("anyone there?")
    hung = wait_for_all([call.connection for call in calls], 60)
    assert not hung, f"BROKEN: {len(hung)} of {len(calls)} phones were not reset"
