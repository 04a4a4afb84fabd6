"""N5, N15. The gates run this release and the balancers still run 0.6.0. A backend dies and is removed. Its heirs ask a
balancer to clear each 5-tuple, get no answer, and reset no idle phone. In the control the balancer is new too."""

import socket
import time

from releases import last_program
from routed_kit import TRIGGER, A, fleet  # noqa: F401

ESTABLISHED = 1


@TRIGGER
def test_heirs_tell_idle_phones_beside_an_older_balancer(fleet, tmp_path, trigger):  # noqa: F811
    fleet.start()
    if trigger:
        [balancer] = fleet.balancers
        fleet.stop(balancer, "balancer")
        fleet.sh(balancer, f"mount --bind {last_program(tmp_path, '0.6.0')} /mnt/bin/hover")
        assert "0.6.0" in fleet.sh(balancer, "hover --version")
        fleet.launch(balancer, "balancer", "--threads 1")
    for host in fleet.backends:
        fleet.echo(host)
    fleet.join(*fleet.backends)
    fleet.await_service(fleet.backends)
    waiting = [phone for phone, backend in fleet.dial(60).items() if backend == A]
    assert waiting
    time.sleep(3)  # For its will.
    fleet.sh(A, "ip link set eth0 down")
    fleet.stop(A, "gate", "KILL")
    fleet.say(f"backend remove {A} --force", check=False)
    until = time.monotonic() + 25
    while waiting and time.monotonic() < until:
        time.sleep(0.2)
        waiting = [phone for phone in waiting if phone.getsockopt(socket.SOL_TCP, socket.TCP_INFO, 1)[0] == ESTABLISHED]
    assert not waiting, f"BROKEN: 25 s after the removal, {len(waiting)} of its phones have not been told"
