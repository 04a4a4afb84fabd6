"""A gate's process has been down for some seconds. The next one finds working programs on its host, but invites no
phones until the kernel has verified its own."""

import socket
import time

from hosts import BACKENDS, IPV4, PHONES
from known import known_issue
from site_kit import PORT, site  # noqa: F401

HOST = BACKENDS[0]


@known_issue("Backend hosts", at="BROKEN")
def test_a_restarted_gate_takes_phones_at_once(site):  # noqa: F811
    site.start()
    site.start_gate(HOST)
    site.operate(f"backend add {HOST} --wait")
    site.sh(HOST, "kill -9 $(cat /run/gate.pid); sleep 2.5")
    site.launch(HOST, "gate")
    site.sh(HOST, "while ! ss -Huln sport = 6081 | grep -q .; do sleep 0.01; done")
    time.sleep(0.2)
    [phone] = site.sockets(PHONES, [socket.AF_INET])
    phone.settimeout(0.8)
    assert phone.connect_ex((IPV4, PORT)) == 0, "BROKEN: its first SYN was not answered"
