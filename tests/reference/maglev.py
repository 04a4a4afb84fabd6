"""The weighted Maglev table once more, slowly and sharing no code with the product.

It follows section 3.4 of the Maglev paper and the comment at the top of src/fleet/set/maglev.hpp.
Run as a program, it prints maglev_vectors.txt, which the product's unit tests must reproduce.
"""

import hashlib
import itertools
import struct
from collections import namedtuple

Backend = namedtuple("Backend", "id address weight active")
Turn = namedtuple("Turn", "id offset skip weight")

# Backend i of a pool has the address i * STRIDE + 1, so that the order of addresses is not the order of ids.
STRIDE = 2654435761

# How many backends; every how many is draining, or 0; their weights, repeated.
POOLS = [
    (1, 0, [1]),
    (3, 0, [1]),
    (2, 0, [1, 2]),
    (2, 0, [1, 1000]),
    (60, 7, [1, 1, 2, 4]),
    (40, 0, [97, 100, 3, 41, 1000]),
    (1310, 0, [1]),
    (1311, 0, [1]),
    (1800, 0, [1]),
    (1800, 2, [2, 3, 5]),
    (10000, 0, [1, 2]),
]


def siphash13(message):
    """SipHash with one round a word and three to finish, under the all-zero key."""
    v = list(struct.unpack(">4Q", b"somepseudorandomlygeneratedbytes"))

    def rotate(i, bits):
        v[i] = (v[i] << bits | v[i] >> (64 - bits)) % 2**64

    def sip_round():
        for a, b, bits, then in ((0, 1, 13, 32), (2, 3, 16, 0), (0, 3, 21, 0), (2, 1, 17, 32)):
            v[a] = (v[a] + v[b]) % 2**64
            rotate(b, bits)
            v[b] ^= v[a]
            rotate(a, then)

    padded = message + bytes(7 - len(message) % 8) + bytes([len(message) % 256])
    for (word,) in struct.iter_unpack("<Q", padded):
        v[3] ^= word
        sip_round()
        v[0] ^= word
    v[2] ^= 0xFF
    for _ in range(3):
        sip_round()
    return v[0] ^ v[1] ^ v[2] ^ v[3]


def populate(turns, size):
    def preferences(turn):
        return ((turn.offset + j * turn.skip) % size for j in range(size))

    lists = [preferences(turn) for turn in turns]
    heaviest = max(turn.weight for turn in turns)
    owners = {}
    for rounds in itertools.count():
        for turn, slots in zip(turns, lists):
            # No running credit is kept: after n rounds a backend has had n * weight // heaviest turns.
            if (rounds + 1) * turn.weight // heaviest > rounds * turn.weight // heaviest:
                owners[next(slot for slot in slots if slot not in owners)] = turn.id
                if len(owners) == size:
                    return [owners[slot] for slot in range(size)]


def build(backends):
    active = sorted((backend for backend in backends if backend.active), key=lambda backend: backend.address)
    weights = [backend.weight for backend in active]
    size = next((size for size in (65521, 262139) if size * min(weights) // sum(weights) >= 50), 1048573)
    turns = []
    for backend in active:
        high, low = divmod(siphash13(backend.address.to_bytes(4, "little")), 2**32)
        turns.append(Turn(backend.id, high % size, low % (size - 1) + 1, backend.weight))
    return populate(turns, size)


def vectors():
    lines = ["# Written by maglev.py. Slots, BLAKE2b-128 of the table, backends, every how many is draining, weights."]
    for count, draining, weights in POOLS:
        table = build(
            Backend(i, (i * STRIDE + 1) % 2**32, weights[i % len(weights)], not draining or i % draining != 0)
            for i in range(count))
        digest = hashlib.blake2b(struct.pack(f"<{len(table)}H", *table), digest_size=16).hexdigest()
        lines.append(" ".join(map(str, [len(table), digest, count, draining, *weights])))
    return "\n".join(lines) + "\n"


if __name__ == "__main__":
    print(vectors(), end="")
