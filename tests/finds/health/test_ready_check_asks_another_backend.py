"""A standby pool has no parts of its service, and its gate's --ready-check names the service's address. The gate sends
that check to the fleet, like any call of its host's, so it asks the live pool's server. When that one dies, the sound
standby is called unhealthy. In the control the check names the loopback's address."""

import time

from site_kit import PORT, TRIGGER, site  # noqa: F401
from hosts import BACKENDS, IPV4

LIVE, STANDBY, _ = BACKENDS


@TRIGGER
def test_a_standby_is_judged_by_its_own_server(site, trigger):  # noqa: F811
    site.start()
    for host in LIVE, STANDBY:
        site.start_gate(host)
    site.sh(STANDBY, "kill $(cat /run/gate.pid); while ss -Huln sport = 6081 | grep -q .; do sleep 0.1; done")
    site.launch(STANDBY, "gate", f"--ready-check tcp://{IPV4 if trigger else '127.0.0.1'}:{PORT}")
    site.operate(f"backend add {LIVE}")
    site.operate("service split default default=100 green=0")
    site.operate(f"backend add {STANDBY} --pool green --wait")

    site.sh(LIVE, f"kill $(ss -Hltnp sport = {PORT} | grep -o 'pid=[0-9]*' | head -n 1 | cut -d= -f2)")
    time.sleep(5)
    [row] = [line for line in site.operate("backend list").splitlines() if line.startswith(STANDBY)]
    assert "readiness" not in row, f"BROKEN: the standby's server is sound: {row}"
