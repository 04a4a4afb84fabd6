"""The gate's shortcut in the kernel, under real TCP."""

import select

import pytest

from conftest import eventually
from wire import BACKENDS, FAMILIES, TIMESTAMPS, wired_lab

MEGABYTE = "y" * 1_000_000


@pytest.fixture(scope="module", name="wire")
def kernel_wire(tmp_path_factory):
    with wired_lab(tmp_path_factory.mktemp("shortcut") / "lab", "--engine", "xdp") as wire:
        yield wire


def gate_of(call):
    return call.backend.replace("backend", "gate")


def metric(wire, backend, name):
    """None while the gate is down."""
    text = wire.lab.sh(backend, "curl -s http://$HOVER_ADDRESS:6083/metrics", check=False)
    return next((float(line.split()[1]) for line in text.splitlines() if line.startswith(f"hover_gate_{name} ")), None)


def start_again(wire, call):
    wire.lab.do("start", gate_of(call))
    eventually(lambda: metric(wire, call.backend, "accepting") == 1)


@FAMILIES
@TIMESTAMPS
def test_a_connection_carries_on_while_its_gate_is_dead_and_after(wire, ipv6, timestamps):
    [call] = wire.calls(1, ipv6, timestamps)
    assert call.works()
    wire.lab.do("kill", gate_of(call))
    eventually(lambda: metric(wire, call.backend, "accepting") is None)
    try:
        assert call.ask(MEGABYTE) == (call.backend, MEGABYTE)
    finally:
        start_again(wire, call)
    assert call.works() and call.works()
    assert metric(wire, call.backend, "shortcut_packets_total") > 0


def test_the_shortcut_leaves_no_checksum_wrong(wire):
    for call in wire.mixed_calls(2):
        assert call.ask(MEGABYTE) == (call.backend, MEGABYTE)
    for node in "phone", "phone-no-timestamps", *(f"backend:{index}" for index in range(BACKENDS)):
        assert wire.lab.sh(node, "nstat -asz TcpInCsumErrors IpInHdrErrors | awk 'NR > 1 { print $2 }'").split() == [
            "0", "0"]


def test_switching_stamps_makes_no_phone_drop_a_segment(wire):
    calls = wire.mixed_calls(5)
    for setting in "off", "on", "off", "on":
        wire.lab.hover("stamps", setting)
        for _ in range(20):
            assert all(call.works() for call in calls)
    assert wire.lab.sh("phone", "nstat -asz TcpExtPAWSEstab | awk 'NR > 1 { print $2 }'") == "0"


def test_the_labs_crash_of_a_host_is_silent_though_the_shortcut_passes_resets(wire):
    [call] = wire.calls(1)
    assert call.works()
    wire.lab.do("pause", call.backend)
    call.connection.sendall(b"unread, so the server's death draws a RST\n")
    wire.lab.do("kill", call.backend)
    wire.lab.do("start", call.backend)
    eventually(lambda: metric(wire, call.backend, "accepting") == 1)
    assert not select.select([call.connection], [], [], 0)[0]
