"""N25. A gate goes back to 0.6.0, and then gives up a service's address. The local route that this release gave that
address stays, so the host cannot call it."""

import time

from conftest import eventually
from hosts import BACKENDS, IPV4
from known import known_issue
from releases import last_program
from site_kit import site  # noqa: F401

HOST = BACKENDS[0]


@known_issue("Service addresses", at="BROKEN")
def test_an_address_that_an_older_gate_gives_up_is_no_longer_local(site, tmp_path):  # noqa: F811
    older = last_program(tmp_path, "0.6.0")
    site.start()
    site.start_gate(HOST)
    time.sleep(1)
    site.sh(HOST, f"""kill $(cat /run/gate.pid); while ss -Huln sport = 6081 | grep -q .; do sleep 0.1; done
        {older} gate --address {HOST} --state-dir /mnt/gate-{HOST} > /run/windhover-gate.log 2>&1 &""")
    eventually(lambda: "is up" in site.sh(HOST, "cat /run/windhover-gate.log"), 60)
    site.operate(f"backend add {HOST} --wait")
    site.operate("settings --ipv4 192.0.2.12 --force")
    eventually(lambda: f"{IPV4}/32" not in site.sh(HOST, "ip address show hover0"))
    route = site.sh(HOST, f"ip route get {IPV4}")
    assert not route.startswith("local"), f"BROKEN: {route}"
