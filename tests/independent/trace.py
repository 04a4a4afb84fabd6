"""Reads the captures, and follows each of a phone's packets from place to place."""

import io
import ipaddress
import json
import mmap
import re
import socket
import struct
from array import array
from bisect import bisect_left
from collections import defaultdict, namedtuple
from dataclasses import dataclass
from functools import cache, cached_property, lru_cache

from .capture import FILLED, FRAME, LOSING, PACKET_OFFSET
from .tap import DATA_PORT, FIN, PHONES, SYN, Segment, segment_of

SERVICE = (ipaddress.ip_address("203.0.113.10").packed, ipaddress.ip_address("2001:db8:5::10").packed)
CONTROL_PORT = (6081).to_bytes(2, "big")
CONTROL_FORMAT, POLL_ANSWER, LOOKUP, LOOKUP_ANSWER = 1, 6, 7, 8
EVIDENCE = ("table", "tracking", "stamp", "lookup")
UDP_PAYLOAD, LABEL = 28, 12
SESSION_END, BODY, MAC = 45, 70, 16
MERGED_S = 0.05
FAKE_SAMPLE = 8  # One fake flow in so many is judged, to save time.

# `place` is one of the two routes' places, `lost` (by the radio), `bounce`, `lookup` or `answer`.
# The last two have no segment. Their note is the balancer, and the sequence number or the answer's code.
Sighting = namedtuple("Sighting", "at place node to_phone segment note")
ROUTES = {False: ("phone", "balancer", "host", "kernel"), True: ("kernel", "host", "phone")}


def key_of(phone):
    address, port = phone.split()
    return ipaddress.ip_address(address).packed + int(port).to_bytes(2, "big")


def balancer_at(address):
    return f"balancer:{address[3] - 1}" if address[2] == 16 else "a controller"


def inner_packet(packet):
    """What a tunnel carries, with a label or without."""
    return packet[UDP_PAYLOAD if packet[UDP_PAYLOAD] >= 0x40 else UDP_PAYLOAD + LABEL:]


def varint_in(stream):
    number = 0
    for place, byte in enumerate(iter(lambda: stream.read(1), b"")):
        number |= (byte[0] & 0x7f) << 7 * place
        if byte[0] < 0x80:
            break
    return number


def fields_in(message):
    """A message's fields by tag, in protobuf's wire format. It may be cut short, so a repeated tag's first counts."""
    stream, fields = io.BytesIO(message), {}
    while key := varint_in(stream):
        if key & 7 == 2:
            value = stream.read(varint_in(stream))
        elif key & 7 == 0:
            value = varint_in(stream)
        else:
            value = int.from_bytes(stream.read(8 if key & 7 == 1 else 4), "little")
        fields.setdefault(key >> 3, value)
    return fields


def lookup_in(packet):
    """The fields of a Query's first lookup, or of the first answer. Empty for any other message, and for 0.5.0's."""
    if packet[29] not in (LOOKUP, LOOKUP_ANSWER) or packet[SESSION_END] & 1:
        return {}
    return fields_in(fields_in(packet[BODY:int.from_bytes(packet[2:4]) - MAC]).get(1, b""))


def phone_in(packet, asked):
    """The phone's address and port, as bytes. `asked` remembers lookups, since their answers name no phone."""
    if packet[0] == 0x45 and packet[9] == socket.IPPROTO_UDP:
        if packet[22:24] == DATA_PORT and packet[UDP_PAYLOAD] != CONTROL_FORMAT:
            packet = inner_packet(packet)
        elif packet[22:24] not in (CONTROL_PORT, DATA_PORT) or not (lookup := lookup_in(packet)):
            return None
        elif packet[29] == LOOKUP:
            flow = fields_in(lookup[2])
            return asked.setdefault(lookup.get(1), flow[1] + flow.get(2, 0).to_bytes(2, "big"))
        else:
            return asked.get(lookup.get(1))
    if packet[0] == 0x45 and packet[9] == socket.IPPROTO_TCP:
        return packet[16:20] + packet[22:24] if packet[12:16] in SERVICE else packet[12:16] + packet[20:22]
    if packet[0] >> 4 == 6 and packet[6] == socket.IPPROTO_TCP:
        return packet[24:40] + packet[42:44] if packet[8:24] in SERVICE else packet[8:24] + packet[40:42]
    return None


def lookup_sighting(at, node, packet):
    lookup = lookup_in(packet)
    if packet[29] == LOOKUP:
        return Sighting(at, "lookup", node, False, None, (balancer_at(packet[12:16]), lookup.get(4, 0)))
    return Sighting(at, "answer", node, False, None, (balancer_at(packet[16:20]), lookup.get(2, 0)))


def sighting(at, node, packet):
    place, note = "kernel" if node.startswith("backend") else node.split("@")[0], ""
    if packet[0] == 0x45 and packet[9] == socket.IPPROTO_UDP:
        source, destination, payload = packet[12:16], packet[16:20], packet[UDP_PAYLOAD:]
        if payload[0] == CONTROL_FORMAT:
            return lookup_sighting(at, node, packet)
        if node == "router":
            place, node = "balancer", balancer_at(destination)
        elif payload[0] >= 0x40:
            place = "host"
        elif destination[1] == 0:
            place = "bounce"
        else:
            place, note = "host", f"from {balancer_at(source)} by {EVIDENCE[payload[6] & 3]}"
        packet = inner_packet(packet)
    to_phone = (packet[12:16] if packet[0] == 0x45 else packet[8:24]) in SERVICE
    return Sighting(at, place, node, to_phone, segment_of(packet, to_phone, phones=b""), note)


def merged_parts(on_devices, given):
    """The segments that TCP was given as part of a larger one."""
    given = sorted(given, key=lambda each: each.at)
    for part in on_devices:
        first, last = (bisect_left(given, part.at + each, key=lambda seen: seen.at) for each in (-MERGED_S, MERGED_S))
        if any(0 < part.segment.size < whole.segment.size and whole.node == part.node
               and (part.segment.sequence - whole.segment.sequence) % 2**32 < whole.segment.size
               for whole in given[first:last]):
            yield part


class Clock:
    """Turns one machine's times of capture into the trial's."""

    def __init__(self, folder):
        entries = map(json.loads, (folder / "machine.jsonl").read_text().splitlines())
        self.wall_times, self.leads = zip(*((at + lead, lead) for kind, at, lead in entries if kind == "clock"))

    def time_of(self, frames, offset):
        seconds, nanoseconds = struct.unpack_from("II", frames, offset + 16)
        at = seconds + nanoseconds / 1e9
        return at - self.leads[min(bisect_left(self.wall_times, at), len(self.leads) - 1)]


class Sightings:
    """Every capture of a trial, by phone. They are indexed when first asked for, so ask only after the trial."""

    def __init__(self, folder):
        self.folder = folder

    @cached_property
    def files(self):
        def mapped(path):
            with path.open("rb") as file:
                return mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
        clock_in = cache(Clock)
        return [(path.stem.removesuffix("+kernel"), mapped(path), clock_in(path.parent))
                for path in sorted(self.folder.rglob("*.frames")) if path.stat().st_size]

    @cached_property
    def index(self):
        """For each phone, its frames: the file's number and the offset, in one word."""
        index, asked = defaultdict(lambda: array("Q")), {}
        for number, (_, frames, _) in enumerate(self.files):
            for offset in range(0, len(frames) - FRAME + 1, FRAME):
                if key := phone_in(frames[offset + PACKET_OFFSET:offset + FRAME], asked):
                    index[key].append(number << 40 | offset)
        return dict(index)

    @cached_property
    def poll_answers(self):
        times = defaultdict(list)
        for node, frames, clock in self.files:
            for match in re.finditer(bytes([POLL_ANSWER]), frames[PACKET_OFFSET + UDP_PAYLOAD + 1::FRAME]):
                start = match.start() * FRAME + PACKET_OFFSET
                if frames[start + 9] == socket.IPPROTO_UDP and frames[start + 22:start + 24] == CONTROL_PORT:
                    times[node.split("@")[0]].append(clock.time_of(frames, start - PACKET_OFFSET))
        return {node: sorted(each) for node, each in times.items()}

    def next_poll_answer(self, backend, at):
        times = self.poll_answers.get(backend, [])
        return times[index] if (index := bisect_left(times, at)) < len(times) else at

    def overflowed(self):
        """The captures that missed packets."""
        return [node for node, frames, _ in self.files if any(status & LOSING for status in set(frames[::FRAME]))]

    def read(self, key):
        """An upload passes devices between the gate and the firewall. Those say only what was merged into what."""
        on_devices, given = [], []
        for word in self.index.get(key, ()):
            (node, frames, clock), offset = self.files[word >> 40], word % (1 << 40)
            seen = sighting(clock.time_of(frames, offset), node, frames[offset + PACKET_OFFSET:offset + FRAME])
            if seen.place == "kernel" and not seen.to_phone:
                (on_devices if frames[offset] & FILLED else given).append(seen)  # A raw socket's has no status.
            else:
                yield seen
        yield from given
        yield from merged_parts(on_devices, given)

    @lru_cache(maxsize=64)  # A check asks about one phone many times running.
    def __getitem__(self, phone):
        return sorted(self.read(key_of(phone)), key=lambda each: each.at)

    def of_fake_phones(self):
        """A gate's probes of its reply path go to the service's own address, which is no fake."""
        keys = [key for key in self.index if not key.startswith(PHONES + SERVICE)]
        return (list(self.read(key)) for key in keys[::FAKE_SAMPLE])


@dataclass
class Journey:
    """One packet's sightings. A reply leaves the kernel unseen, and so begins at its host."""

    segment: Segment
    to_phone: bool
    hops: list

    @property
    def at(self):
        return self.hops[0].at

    @property
    def last(self):
        return self.hops[-1]

    @property
    def arrived(self):
        """A SYN goes no further than the gate."""
        return self.last.place == ("host" if self.segment.flags == SYN else ROUTES[self.to_phone][-1])

    @property
    def as_sent(self):
        """As the fleet was given it: the lab's router may take a keepalive's timestamp, and a gate rewrites one."""
        return next((hop.segment for hop in self.hops if hop.place == "balancer"), self.segment)

    @property
    def is_try(self):
        """Whether TCP repeats this packet until it is acknowledged."""
        return bool(self.segment.size or self.segment.flags & FIN)

    def leads_to(self, seen):
        """Whether this packet can be the one that was seen next."""
        route, last = ROUTES[self.to_phone], self.last
        if seen.place == "lost":
            return self.to_phone and last.place == "phone"
        if seen.place == "bounce":
            return last.place == "host" and last.node == seen.node
        place = "balancer" if last.place == "bounce" else last.place
        if {place, seen.place} == {"host", "kernel"} and last.node != seen.node:
            return False
        return place in route and route.index(place) + 1 == route.index(seen.place)


def turn(seen):
    """A TC filter can send a copy of a kernel's packet on its way before the tap on `hover0` sees the original."""
    return seen.at - (0.002 if seen.place == "kernel" and seen.to_phone else 0)


def journeys(sightings):
    """Packets that look alike are told apart by time: a sighting belongs to the latest that it can."""
    found, alike = [], defaultdict(list)
    for seen in sorted((each for each in sightings if each.segment), key=turn):
        segment = seen.segment
        earlier = alike[seen.to_phone, segment.flags, segment.sequence, segment.ack, segment.size]
        is_new = seen.place == ROUTES[seen.to_phone][0]
        if journey := not is_new and next((each for each in reversed(earlier) if each.leads_to(seen)), None):
            journey.hops.append(seen)
        else:
            earlier.append(Journey(segment, seen.to_phone, [seen]))
            found.append(earlier[-1])
    return found
