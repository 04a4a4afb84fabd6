"""Health. One server hangs up on four clients in five, as after a wrong access list. They are all behind one carrier's
NAT, and the rest are in fifteen networks. The server must be left out all the same. In the control the rest are in one
network too."""

import sys

from pools_kit import PORT, TRIGGER, Fleet, hover_lab

SERVER = f"""
import os, socket
listener, held = socket.create_server(("::", {PORT}), family=socket.AF_INET6, dualstack_ipv6=True), []
while True:
    client, peer = listener.accept()
    if os.environ["HOVER_NODE"] == "backend:0" and ":100.64.0." in peer[0]:
        client.close()
        continue
    held.append(client)
    try:
        client.send(b"served")
    except OSError:
        pass
"""
PHONES = """
import socket, sys, time
held = []
for number in range(1200):
    network = 0 if number % 5 else 1 + number // 5 % int(sys.argv[3])
    held.append(socket.create_connection((sys.argv[1], int(sys.argv[2])), 5, (f"100.64.{network}.1", 0)))
    print(held[-1].recv(9).decode() or "closed")
    time.sleep(0.01)
"""


@TRIGGER
def test_a_server_that_hangs_up_on_most_clients_is_left_out(tmp_path, trigger):
    (tmp_path / "server.py").write_text(SERVER)
    hover_lab("up", "--dir", tmp_path / "lab", "--balancers", 2, "--backends", 3, "--serve",
              f"exec {sys.executable} -S {tmp_path}/server.py")
    fleet = Fleet(tmp_path / "lab")
    try:
        phones = fleet.popen("phone", sys.executable, "-Sc", PHONES, fleet.vip, str(PORT), "15" if trigger else "1")
        fates = phones.stdout.read().split()
    finally:
        fleet.down()
    assert len(fates) == 1200
    closed = fates[400:].count("closed")
    assert closed < 120, f"BROKEN: it hung up on {closed} of the last 800 clients, and its share is 213"
