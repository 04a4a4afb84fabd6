"""C1, N19. A server moves a socket with TCP_REPAIR during a second in which its phone hears nothing. The phone goes on
repeating a message that the old socket had taken. The new socket has counted no bytes, so the gate takes each repeat
for a stranger's, and the phone can send nothing more. In the control the phone calls the backend's own address, past
the gate."""

import select
import socket
import time

from site_kit import TRIGGER, site  # noqa: F401
from hosts import BACKENDS, IPV4, PHONES
from move_kit import moved


@TRIGGER
def test_a_phone_that_missed_an_ack_goes_on_after_a_move(site, trigger):  # noqa: F811
    site.start()
    phone, old = site.both_ends(IPV4 if trigger else BACKENDS[0])
    [new] = site.sockets(BACKENDS[0], [socket.AF_INET6])
    old.sendall(b"welcome")
    assert phone.recv(100) == b"welcome"
    with site.phones_hear_nothing():
        phone.sendall(b"first")
        assert old.recv(100) == b"first"
        moved(old, new)
        time.sleep(1)

    phone.sendall(b"second")
    heard = select.select([new], [], [], 30)[0] and new.recv(100)
    assert heard == b"second", "BROKEN: 30 s after the outage the server still waits\n" + site.sh(PHONES, "ss -Htano")
