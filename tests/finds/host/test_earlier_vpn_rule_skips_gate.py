"""C1, H4. A backend with a firewall joins a VPN that reaches some of its phones. The VPN's routing rule comes before
the gate's, and its device is not Ethernet and so gets no guard. Those phones hang, and the backend reads as healthy."""

import contextlib
import os
import select
import socket
import sys
import threading
import time

from clients_kit import RADIO_END
from gate_kit import TRIGGER, fates, fleet, report  # noqa: F401

FIREWALL = "nft 'table inet host { chain in { type filter hook input priority 0; ct state established accept; }; }'"


def open_tun(site, node):
    """A descriptor of a new device there, `radio0`."""
    path = site.lab.dir / "radio"
    with socket.create_server(str(path), family=socket.AF_UNIX) as listener:
        site.lab.exec(node, sys.executable, "-Sc", RADIO_END, path, 0, "true")
        with listener.accept()[0] as node_end:
            path.unlink()
            [device] = socket.recv_fds(node_end, 1, 1)[1]
    site.to_close.callback(os.close, device)
    return device


@contextlib.contextmanager
def vpn_to_phones(site):
    near, far, over = open_tun(site, "backend:0"), open_tun(site, "phone"), threading.Event()

    def relay():
        while not over.is_set():
            if select.select([near], [], [], 0.05)[0]:
                os.write(far, os.read(near, 65535))

    thread = threading.Thread(target=relay)
    thread.start()
    try:
        yield
    finally:
        over.set()
        thread.join()


@TRIGGER
def test_phones_outlive_a_vpns_routing_rule(fleet, trigger):  # noqa: F811
    """The control's rule comes after the gate's, and its replies take the VPN too."""
    site = fleet()
    site.sh(FIREWALL)
    site.reply_in_plain_ip()
    site.restart("gate", 0)
    calls = site.calls(4)
    with vpn_to_phones(site):
        site.sh("ip route add 100.64.0.0/10 dev radio0 table 52")
        site.sh(f"ip rule add lookup 52 priority {5270 if trigger else 20000}")
        time.sleep(3)
        old, new = fates(calls), site.served_by(site.phones(4), patience_s=10)
    report(old, new)
    assert old == {"works": 4} and None not in new, f"BROKEN: open connections: {old}; new ones: {new}"
