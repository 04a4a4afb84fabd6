"""N4. One outsider calls two backends properly, far more often than the phones do, and sends the third garbage that its
server hangs up on. That backend serves every phone, and must keep its share. The control has no outsider."""

import sys

from known import known_issue
from pools_kit import PORT, TRIGGER, fleet_of

# A port leads to the same backend each time, so the outsider first finds out which lead to backend:0.
OUTSIDER = """
import socket, struct, sys, time
def call(port, line):
    one = socket.socket()
    one.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    one.bind(("100.64.0.7", port))
    one.connect((sys.argv[1], int(sys.argv[2])))
    one.send(line)
    with one:
        return one.recv(99)
ports = {port: call(port, b"hello\\n") == b"backend:0\\n" for port in range(20000, 22400)}
print(flush=True)
for port, is_victim in ports.items():
    call(port, b"junk\\n" if is_victim else b"hello\\n")
    time.sleep(0.004)
"""
PHONES = """
import socket, sys, time
for number in range(300):
    with socket.create_connection((sys.argv[1], int(sys.argv[2])), 5, (f"100.64.{1 + number % 15}.1", 0)) as phone:
        phone.send(b"hello\\n")
        print(phone.recv(99).decode().strip())
    time.sleep(0.02)
"""


@known_issue("Health", at="BROKEN")
@TRIGGER
def test_a_backend_that_hangs_up_on_one_outsider_keeps_its_phones(tmp_path, trigger):
    with fleet_of(tmp_path) as fleet:
        if trigger:
            fleet.popen("phone", sys.executable, "-Sc", OUTSIDER, fleet.vip, str(PORT)).stdout.readline()
        landed = fleet.popen("phone", sys.executable, "-Sc", PHONES, fleet.vip, str(PORT)).stdout.read().split()
        assert len(landed) == 300
        late = landed[120:].count("backend:0")
        assert late >= 35, f"BROKEN: backend:0 got {late} of the last 180 phones; {fleet.ailments()}"
