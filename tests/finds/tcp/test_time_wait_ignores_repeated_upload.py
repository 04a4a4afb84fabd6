"""C1, C10. A server has sent its FIN, and is slow to read. Its phone sends the rest of an upload and its own FIN, and
hears nothing for a second. The server's socket is then in TIME_WAIT, with a window that is smaller than what the phone
has to repeat. The gate takes those repeats for a stranger's, so the phone is never told that its upload arrived. In the
control the phone calls the backend's own address, past the gate."""

import fcntl
import socket
import struct
import termios
import time

from site_kit import TRIGGER, site  # noqa: F401
from gate_kit import comes_true
from hosts import BACKENDS, IPV4, PHONES

LAST_FLIGHT = 12_000
SND_WND_AT = 228  # In tcp_info.


def unacknowledged(phone):
    return struct.unpack("i", fcntl.ioctl(phone, termios.TIOCOUTQ, bytes(4)))[0]


def window(phone):
    return struct.unpack_from("I", phone.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 256), SND_WND_AT)[0]


@TRIGGER
def test_the_end_of_an_upload_is_acknowledged_after_a_short_outage(site, trigger):  # noqa: F811
    site.start()
    phone, server = site.both_ends(IPV4 if trigger else BACKENDS[0])
    server.shutdown(socket.SHUT_WR)
    assert phone.recv(1) == b""
    sent = 0
    while window(phone) > LAST_FLIGHT + 4000 and sent < 1_000_000:
        sent += phone.send(bytes(2800))
        assert comes_true(lambda: unacknowledged(phone) == 0, 5)

    with site.phones_hear_nothing():
        sent += phone.send(bytes(LAST_FLIGHT))
        phone.shutdown(socket.SHUT_WR)
        time.sleep(1)
    assert len(server.makefile("rb").read()) == sent
    is_told = comes_true(lambda: unacknowledged(phone) == 0, 30)
    assert is_told, "BROKEN: 30 s after the outage the phone still waits\n" + site.sh(PHONES, "ss -Htano")
