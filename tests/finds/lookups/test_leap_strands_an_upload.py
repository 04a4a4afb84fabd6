"""C3. Phones without timestamps send and fetch at once, while their gate's process is down. Their uplink is lost for a
moment, so their next ACKs leap, and each balancer makes the entry anew at the end of what the phone has sent. An entry
reaches no further back than that, so the lost bytes are sent again in vain. In the control the process stays up."""

import socket
import time
from concurrent.futures import ThreadPoolExecutor

from calls_kit import TRIGGER, fleet  # noqa: F401
from clients_kit import HOST_CHECK_S, take_port
from wire import port_of

PHONES, UPLOAD, DOWNLOAD = 8, 100_000, 600_000


def carry(pairs, size, seconds=8):
    """Sends that much from the first of each pair. Returns how many of the second have read it in time."""
    def read(end):
        left, deadline = size, time.monotonic() + seconds
        end.settimeout(0.2)
        while left and time.monotonic() < deadline:
            try:
                left -= len(end.recv(left))
            except TimeoutError:
                pass
        return not left

    with ThreadPoolExecutor(len(pairs)) as pool:
        return sum(pool.map(read, [reader for _, reader in pairs]))


def send(pairs, size):
    for writer, _ in pairs:
        writer.settimeout(8)
        writer.sendall(bytes(size))


@TRIGGER
def test_an_upload_outlasts_a_brief_loss_while_its_gates_process_is_down(fleet, trigger):  # noqa: F811
    for node in "backend:0", "phone-no-timestamps":  # A sender that has been idle keeps its window.
        fleet.lab.exec(node, "sysctl", "net.ipv4.tcp_slow_start_after_idle=0", "net.ipv4.tcp_wmem=4096 4194304 4194304",
                       "net.ipv4.tcp_rmem=4096 4194304 4194304")
    [listener] = take_port(fleet, [(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")])
    time.sleep(HOST_CHECK_S)
    up = []
    for phone in fleet.phones(PHONES, timestamps=False):
        phone.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
        fleet.dial([phone])
        while (accepted := listener.accept())[1][1] != port_of(phone):  # The gate's own probes come too.
            accepted[0].close()
        up.append((phone, fleet.to_close.enter_context(accepted[0])))
    down = [pair[::-1] for pair in up]
    for pair in 3 * (up + down):
        send([pair], 1_000_000)
        assert carry([pair], 1_000_000)
    time.sleep(1)
    if trigger:
        fleet.lab.do("kill", "gate:0")
    time.sleep(2)
    with fleet.losing(sent="meta l4proto tcp"):
        send(up, UPLOAD)
        send(down, DOWNLOAD)
        time.sleep(0.3)
    arrived = carry(up, UPLOAD, 12), carry(down, DOWNLOAD, 3)
    assert arrived == (PHONES, PHONES), f"BROKEN: of {PHONES} uploads and downloads, {arrived} arrived"
