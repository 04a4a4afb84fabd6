"""A gate that is not yet in the set sends its host's calls to the fleet. If it then goes back to 0.6.0, the filter on
the loopback stays, with a list that nobody keeps. Even once the backend is added, calls to its own server go to the
fleet, and their replies are dropped. In the control the gate was of 0.6.0 all along."""

import sys
import time

from site_kit import PORT, TRIGGER, site  # noqa: F401
from conftest import BIN, ROOT, eventually
from hosts import BACKENDS, IPV4, IPV6
from releases import last_program

FIRST, SECOND, _ = BACKENDS


@TRIGGER
def test_a_host_reaches_its_own_server_after_going_back(site, trigger, tmp_path):  # noqa: F811
    def run_gate(program):
        site.sh(SECOND, f"""{program} gate --address {SECOND} --state-dir /mnt/gate > /run/windhover-gate.log 2>&1 &
            echo $! > /run/gate.pid""")
        eventually(lambda: "is up" in site.sh(SECOND, "cat /run/windhover-gate.log"), 60)
        time.sleep(2)

    older = last_program(tmp_path, "0.6.0")
    site.start()
    site.start_gate(FIRST)
    site.operate(f"backend add {FIRST}")
    site.sh(SECOND, f"""sysctl --load={ROOT}/packaging/gate-sysctl.conf
        HOVER_NODE={SECOND} HOVER_PORT={PORT} {sys.executable} -S {ROOT}/tests/system/line_server.py \\
            > /run/server.log 2>&1 &""")
    run_gate(BIN / "hover" if trigger else older)
    site.sh(SECOND, "kill $(cat /run/gate.pid); while ss -Huln sport = 6081 | grep -q .; do sleep 0.1; done")
    run_gate(older)
    site.operate(f"backend add {SECOND} --wait")

    try:
        found = {call.backend for call in site.calls(SECOND, [IPV4, IPV6] * 5, PORT)}
    except TimeoutError:
        found = "hangs"
    assert found == {SECOND}, f"BROKEN: {found}"
