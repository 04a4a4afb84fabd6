"""C1, L11. A backend's own settings ask for a strict reverse-path filter, as hardening guides do. The gate makes it
loose, but only as it starts. When the host's settings are applied again, as by `sysctl --system`, every open IPv4
connection hangs until someone restarts the gate. In the control the gate is restarted then."""

import time

import routed_kit
from conftest import eventually
from routed_kit import TRIGGER, A, ask_again

fleet = routed_kit.fleet


@TRIGGER
def test_connections_outlive_the_hosts_own_settings(fleet, trigger):
    fleet.start(backends=1)  # A site's hosts boot with this same setting.
    fleet.echo(A)
    fleet.join(A)
    fleet.await_service([A])
    calls = fleet.dial(20)
    assert set(calls.values()) == {A}
    fleet.sh(A, "sysctl net.ipv4.conf.all.rp_filter=1 net.ipv4.conf.eth0.rp_filter=1")
    if not trigger:
        fleet.stop(A, "gate")
        fleet.launch(A, "gate")
        eventually(lambda: fleet.log(A).count("is up") == 2)
    time.sleep(2)
    found = ask_again(calls)
    assert found == {A: 20}, f"BROKEN: 20 open connections met {found}. The gate logged:\n{fleet.log(A)[-400:]}"
