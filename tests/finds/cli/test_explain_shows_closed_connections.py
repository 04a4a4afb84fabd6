"""A12, operations.md: `hover explain` "names the backend that holds the connection", for up to 32 of a client's.
Trigger: the server has ended 150 earlier calls of this phone, and both sides have closed them. In the control the phone
hung up first.
A socket in TIME_WAIT counts as established. So explain shows closed calls as "established, not stamped", and they fill
the 32 places that the open ones should have.
"""

import sys

from conftest import eventually
from commands_kit import CASES
# It hangs up on a phone that says "bye".
SERVER = """
import os, socket, threading
def talk(link):
    with link:
        while link.recv(9) not in (b"", b"bye"):
            link.sendall(b"!")
listener = socket.create_server(("::", int(os.environ["HOVER_PORT"])), family=socket.AF_INET6, dualstack_ipv6=True)
while True:
    threading.Thread(target=talk, args=(listener.accept()[0],), daemon=True).start()
"""

PHONE = """
import os, socket, sys, time
def call():
    link = socket.create_connection((os.environ["HOVER_VIP4"], int(os.environ["HOVER_PORT"])), 10)
    link.sendall(b"?")
    assert link.recv(9) == b"!"
    return link
for _ in range(150):
    with call() as link:
        link.sendall(b"bye") if sys.argv[1] == "server" else link.shutdown(socket.SHUT_WR)
        assert link.recv(9) == b""
held = [call() for _ in range(10)]
print(*("%s:%d" % link.getsockname() for link in held), flush=True)
time.sleep(60)
"""


@CASES
def test_explain_lists_the_open_connections_and_no_others(lab, tmp_path, trigger):
    (tmp_path / "server.py").write_text(SERVER)
    fleet = lab(backends=2, serve=f"exec {sys.executable} {tmp_path}/server.py")
    phone = fleet.popen("phone", sys.executable, "-c", PHONE, "server" if trigger else "phone")
    held = set(phone.stdout.readline().split())
    eventually(lambda: fleet.hover("status")["totals"]["connections"] == 10)

    def established():
        flows = fleet.hover("explain", min(held).split(":")[0])["flows"]
        return {flow["client"] for flow in flows if any(one["connection"] == "established" for one in flow["holders"])}
    eventually(lambda: len(established()) >= 10)
    shown = established()
    assert shown == held, (f"BROKEN: explain shows {len(shown - held)} closed connections as established, and lacks "
                           f"{len(held - shown)} of the 10 that are open")
