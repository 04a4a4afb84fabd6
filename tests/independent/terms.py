"""The terms of a connection, as one end's kernel understands them."""

import socket
import struct
from collections import namedtuple

TIMESTAMPS, SACK = 1, 2

Terms = namedtuple("Terms", "timestamps sack own_scale peer_scale own_mss peer_mss")


def terms_of(peer):
    """`own_mss` is what this end offered and `peer_mss` what it will send, both less the timestamp option."""
    options, scales, peer_mss, own_mss = struct.unpack(
        "5xBB9xI64xI", peer.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 88))
    return Terms(bool(options & TIMESTAMPS), bool(options & SACK), scales >> 4, scales & 15, own_mss, peer_mss)


def vary_terms(peer, draw):
    """Phones differ in segment size and window scale, so that a guess at either is found out."""
    if draw.random() < 0.5:
        peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, draw.choice([1240, 1340, 1380]))
        peer.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, draw.choice([1 << 17, 1 << 19, 1 << 21]))
