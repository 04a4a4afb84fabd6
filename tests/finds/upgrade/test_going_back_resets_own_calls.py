"""N15, C1. A fleet has been upgraded from 0.5.0. While a backend drains, its host calls the service, as a server may
when it has just been deployed. The calls go to the fleet, and stay open after the undrain. Trigger: that backend's gate
goes back to 0.5.0, and the calls are reset. In the control it restarts on this release."""

import contextlib
import time

from site_kit import CONTROLLER, TRIGGER, site  # noqa: F401
from conftest import BIN, eventually
from hosts import BACKENDS, IPV4, IPV6
from known import known_issue
from releases import last_program

FIRST, SECOND, _ = BACKENDS


def works(call):
    with contextlib.suppress(ConnectionError):
        return call.works()
    return False


@known_issue("Upgrades")
@TRIGGER
def test_a_hosts_calls_outlive_its_gates_return(site, trigger, tmp_path):  # noqa: F811
    path = site.environment["PATH"]

    def install(program):
        site.environment["PATH"] = f"{program.parent}:{path}"

    def restart(host, role):
        site.sh(host, f"""pid=$(cat /run/{role}.pid); kill $pid; rm /run/windhover-{role}.log
            while grep -qs '^State:.[^Z]' /proc/$pid/status; do sleep 0.05; done""")
        site.launch(host, role)

    older = last_program(tmp_path)
    install(older)
    site.start()
    install(BIN / "hover")
    restart(CONTROLLER, "controller")
    for host in FIRST, SECOND:
        site.start_gate(host)
    eventually(lambda: "accepts the token" in site.sh(CONTROLLER, "hover doctor --role operator", check=False), 30)
    site.operate(f"backend add {FIRST} {SECOND} --wait")

    site.operate(f"backend drain {SECOND} --wait")
    time.sleep(1)
    calls = site.calls(SECOND, [IPV4, IPV6] * 5)
    site.operate(f"backend undrain {SECOND} --wait")
    assert all(call.backend == FIRST and call.works() for call in calls)

    install(older if trigger else BIN / "hover")
    restart(SECOND, "gate")
    eventually(lambda: "is up" in site.sh(SECOND, "cat /run/windhover-gate.log", check=False), 60)
    time.sleep(1)
    broken = sum(not works(call) for call in calls)
    assert broken == 0, f"BROKEN: {broken} of {len(calls)} calls were reset"
