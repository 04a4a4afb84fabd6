"""A mark that the network puts on a router's tunnel must reach the server, which then tells the phone (RFC 6040)."""

import socket

from scapy.layers.inet import TCP

from wire import FAMILIES, shared_wire  # noqa: F401

ECT0, CE = 2, 3


@FAMILIES
def test_the_server_echoes_a_mark_on_the_routers_tunnel(wire, ipv6):
    phone = wire.puppet(ipv6)
    syn_ack = phone.until(lambda segment: "S" in segment[TCP].flags,
                          lambda: phone.send(0, "SEC", options=[("MSS", 1440)]))
    assert "E" in syn_ack[TCP].flags
    phone.believe(syn_ack)
    phone.ask(via=0)

    def echoed(outer):
        wire.uplink.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, outer)
        packet = phone.ip(**{"tc" if ipv6 else "tos": ECT0}) / phone.tcp("PA", b"x")
        phone.seq += 1
        ack = phone.until(lambda segment: segment[TCP].ack == phone.seq, lambda: wire.send(0, packet))
        wire.uplink.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, 0)
        return "E" in ack[TCP].flags

    assert not echoed(ECT0)
    assert echoed(CE)
