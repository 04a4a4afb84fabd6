"""C1, H4. A backend's firewall has a program decide on each packet (NFQUEUE), and its kernel answers every SYN with a
cookie. The answer to a splice's SYN then comes late and leaves no socket, so the splice starts again for ever. Phones
connect and are never accepted, and the backend reads as healthy."""

import sys
import time

from gate_kit import TRIGGER, fleet, report  # noqa: F401

# Accepts every packet of queue 0.
DECIDER = """
import socket, struct, time
NETFILTER, QUEUE, PACKET, VERDICT, CONFIG, ACCEPT = 12, 3 << 8, 0, 1, 2, 1
kernel = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, NETFILTER)

def tell(kind, attribute, value):
    body = bytes(4) + struct.pack("HH", 4 + len(value), attribute) + value + bytes(-len(value) % 4)
    kernel.send(struct.pack("IHHII", 16 + len(body), QUEUE | kind, 1, 0, 0) + body)

tell(CONFIG, 1, struct.pack("!BBH", 1, 0, 0))  # Binds.
tell(CONFIG, 2, struct.pack("!IB", 0, 1))  # Asks for no packet's bytes.
print("ready", flush=True)
while message := kernel.recv(65536):
    if message[4:6] == struct.pack("H", QUEUE | PACKET):
        time.sleep(0.001)
        tell(VERDICT, 2, struct.pack("!I", ACCEPT) + message[24:28])
"""


@TRIGGER
def test_a_backend_whose_firewall_holds_syns_serves_phones_or_is_left_out(fleet, trigger):  # noqa: F811
    """In the control, the kernel keeps its cookies for floods."""
    site = fleet(backends=2)
    assert site.lab.popen("backend:0", sys.executable, "-Sc", DECIDER).stdout.readline()
    site.sh("iptables-nft -A INPUT -p tcp --dport $HOVER_PORT -j NFQUEUE")
    site.sh(f"sysctl net.ipv4.tcp_syncookies={2 if trigger else 1}")
    assert site.direct_call().works()
    time.sleep(4)
    unserved = site.served_by(site.phones(40), patience_s=10).count(None)
    health = site.lab.hover("backend", "list")["backends"][0]["health"]
    report(unserved, health)
    assert unserved == 0, f"BROKEN: {unserved} of 40 new phones were not served, while the backend's health is {health}"
