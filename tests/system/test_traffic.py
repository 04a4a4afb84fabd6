"""Blocks, the limit on SYNs, `hover top` and `hover capture`, as phones see them in both engines."""

import ipaddress
import itertools
import json
import subprocess

from scapy.layers.inet import TCP
from scapy.utils import rdpcap

from conftest import eventually
from puppet import data_of
from wire import BALANCERS, decoded, packets_in, shared_wire  # noqa: F401

FRESH_PORTS = itertools.count(2000)  # A gate answers one handshake at a time on each.


def answered_by(phone):
    """How many of the balancers pass on a SYN of the phone's."""
    return sum(syns_answered(phone, via, 1) for via in range(BALANCERS))


def syns_answered(phone, via, count):
    """Another phone's SYNs follow, so that a slow answer is not taken for none."""
    wire = phone.wire
    witness = wire.puppet(phone.ipv6)
    ports = set(itertools.islice(FRESH_PORTS, count))
    for packet in [bytes(phone.ip() / TCP(sport=port, dport=wire.port, flags="S")) for port in ports]:
        wire.send(via, packet)
    answers = set()

    def is_witness_answered():
        witness.send_syn(via)
        packets = [packet for packet in map(decoded, packets_in(wire.tap, 0.05)) if TCP in packet]
        answers.update(packet[TCP].dport for packet in packets if packet.dst == phone.address)
        return any(packet.dst == witness.address for packet in packets)

    eventually(is_witness_answered)
    return len(answers & ports)


def metric(wire, index, name):
    text = wire.lab.sh(f"balancer:{index}", "curl -s http://$HOVER_ADDRESS:6083/metrics")
    return sum(float(line.split()[-1]) for line in text.splitlines() if line.startswith(f"hover_balancer_{name}"))


def test_a_block_stops_a_phone_at_every_balancer_until_it_is_removed(wire, tmp_path):
    phones = [wire.puppet(ipv6) for ipv6 in (False, True)]
    backends = [phone.connect(via=0) for phone in phones]
    feed = tmp_path / "feed.txt"
    others = (str(ipaddress.ip_address("11.0.0.0") + 2 * index) for index in range(60_000))
    feed.write_text("\n".join(["# A list that takes two requests", *others, *(phone.address for phone in phones)]))

    refused = wire.lab.exec("operator", "hover", "block", "add", "-f", feed, wire.services[True], "--for-s", "600",
                            check=False)
    assert "a node or a service" in refused.stderr and wire.lab.hover("block", "list")["count"] == 0

    wire.lab.hover("block", "add", "-f", feed, "--for-s", "600")
    assert wire.lab.hover("block", "list")["count"] == 60_002
    for phone in phones:
        eventually(lambda: answered_by(phone) == 0)
        phone.send(0, "PA", b"hello\n")
        assert not list(phone.receive(0.1))

    wire.lab.hover("block", "remove", "-f", feed)
    assert [phone.ask(via=0)[0] for phone in phones] == backends


def test_a_source_is_held_to_its_syns_unless_it_is_exempt(wire):
    abuser, nat = wire.puppet(), wire.puppet()
    wire.lab.hover("exempt", "add", nat.address)
    wire.lab.hover("settings", "--syns-per-source", "5")
    eventually(lambda: syns_answered(abuser, 0, 30) == 5)
    eventually(lambda: syns_answered(nat, 0, 30) == 30)
    wire.lab.hover("settings", "--syns-per-source", "0")
    eventually(lambda: syns_answered(abuser, 0, 30) == 30)


def test_top_and_the_metrics_name_the_busiest_source_and_its_backend(wire):
    phone = wire.puppet(ipv6=True)
    backend = wire.lab.address(phone.connect(via=1))
    series = f'backend_bytes_total{{backend="{backend}"}}'
    before = metric(wire, 1, series)
    packet = bytes(phone.ip() / phone.tcp())

    def leads():
        for _ in range(200):
            wire.send(1, packet)
        top = wire.lab.hover("top", "--limit", "1")
        return [one["address"] for one in top["sources"] + top["backends"]] == [phone.address, backend] and top

    assert eventually(leads)["services"][0]["name"] == "default"
    eventually(lambda: metric(wire, 1, series) >= before + 200 * len(packet))
    assert "SOURCE" in wire.lab.sh("operator", "hover top")

    gate = int(phone.ask(via=1)[0].partition(":")[2])
    before = [wire.gate_metric(gate, f"{way}_bytes_total") for way in ("delivered", "returned")]
    phone.ask(via=1, line="x" * 1000)
    assert wire.gate_metric(gate, "delivered_bytes_total") > before[0] + 1000
    assert wire.gate_metric(gate, "returned_bytes_total") > before[1] + 1000


def test_a_capture_has_one_phones_packets_both_ways(wire, tmp_path):
    for ipv6 in (False, True):
        phone = wire.puppet(ipv6)
        file = tmp_path / "phone.pcap"
        script = f"echo $$; exec hover capture {phone.address} -w {file} --for-s 100 --json"
        command = wire.lab.popen("operator", "sh", "-c", script, stderr=subprocess.PIPE)
        process = command.stdout.readline()
        assert "Capturing" in command.stderr.readline()
        phone.connect(via=0)
        phone.ask(via=2, line="blob 5000")
        wire.puppet(ipv6).connect(via=0)
        wire.lab.sh("operator", f"kill -INT {process}")
        saved = json.loads(command.stdout.read())

        packets = rdpcap(str(file))
        assert (saved["packets"], saved["lost"]) == (len(packets), 0)
        assert all({packet.src, packet.dst} == {phone.address, phone.service} for packet in packets)
        assert packets[0][TCP].flags == "S" and "SA" in [packet[TCP].flags for packet in packets]
        assert stream_from(phone.address, packets) == b"hello\nblob 5000\n"
        assert stream_from(phone.service, packets).endswith(b" " + b"x" * 5000 + b"\n")


def stream_from(source, packets):
    """A segment may have been sent again, and cut differently."""
    segments = [packet for packet in packets if packet.src == source and data_of(packet)]
    letters = {(packet[TCP].seq - segments[0][TCP].seq + at) % 2**32: letter
               for packet in segments for at, letter in enumerate(data_of(packet))}
    return bytes(letters[at] for at in range(len(letters)))


def test_a_block_expires_with_no_controller(wire):
    phone = wire.puppet()
    eventually(lambda: wire.lab.hover("block", "add", phone.address, "--for-s", "2") and answered_by(phone) == 0)
    for index in range(3):
        wire.lab.do("kill", f"control:{index}")
    eventually(lambda: answered_by(phone) == BALANCERS)
    for index in range(3):
        wire.lab.do("start", f"control:{index}")
