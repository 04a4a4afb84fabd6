"""The ways in which real TCP resets a connection behind a balancer that owns by 5-tuple alone."""

import platform
import re
import time

import pytest
from scapy.layers.inet import TCP

from conftest import eventually
from puppet import data_of
from wire import BACKENDS, BALANCERS, FAMILIES, TIMESTAMPS, shared_wire  # noqa: F401


def works_everywhere(phone, backend):
    return [phone.ask(via) for via in range(BALANCERS)] == [(f"backend:{backend}", "hello")] * BALANCERS


def answer_strangers(phone, seconds):
    """Sends a challenge ACK through every balancer for each segment that does not fit, and returns their number."""
    strangers = 0
    for segment in phone.receive(seconds):
        if "S" in segment[TCP].flags or data_of(segment):
            strangers += 1
            for via in range(BALANCERS):
                phone.send(via)
    return strangers


@pytest.fixture
def cookies(wire):
    wire.set_on_backends("ipv4/tcp_syncookies", 2)
    yield
    wire.set_on_backends("ipv4/tcp_syncookies", 1)


@TIMESTAMPS
@pytest.mark.parametrize("winner", [0, 1])
def test_a_syn_that_reached_two_backends_resets_neither(wire, winner, timestamps):
    wire.activate(0)
    phone = wire.puppet(timestamps=timestamps)
    first = phone.syn(via=0)
    wire.activate(1)
    second = phone.syn(via=1, wanted=lambda segment: segment[TCP].seq != first[TCP].seq)
    phone.believe([first, second][winner])
    assert works_everywhere(phone, winner)
    eventually(lambda: answer_strangers(phone, 0.2))  # The loser repeats its SYN-ACK.
    assert works_everywhere(phone, winner)


@TIMESTAMPS
def test_a_duplicate_syn_does_not_move_a_live_connection(wire, timestamps):
    wire.activate(0)
    phone = wire.puppet(timestamps=timestamps)
    phone.connect(via=0)
    wire.activate(1)
    for via in range(BALANCERS):
        phone.send_syn(via)
    answer_strangers(phone, 0.3)
    assert works_everywhere(phone, 0)


@FAMILIES
@TIMESTAMPS
def test_a_reused_tuple_is_not_sent_to_the_old_backend(wire, ipv6, timestamps):
    wire.activate(0)
    phone = wire.puppet(ipv6, timestamps)
    phone.connect(via=0)
    assert works_everywhere(phone, 0)
    wire.activate(1)
    phone.ask(0, "later 0.5")
    phone.start_again()
    assert phone.connect(via=0) == "backend:1"
    eventually(lambda: answer_strangers(phone, 0.2))  # The old backend still talks to the old phone.
    assert works_everywhere(phone, 1)


@FAMILIES
@TIMESTAMPS
def test_a_reused_tuple_connects_on_its_old_backend(wire, ipv6, timestamps):
    wire.activate(0)
    phone = wire.puppet(ipv6, timestamps)
    phone.connect(via=0)
    old_seq = phone.seq
    phone.start_again()
    challenge = phone.until(lambda segment: segment[TCP].ack == old_seq, lambda: phone.send_syn(via=1))
    wire.send(2, phone.ip() / TCP(sport=wire.PUPPET_PORT, dport=wire.port, flags="R", seq=challenge[TCP].ack))
    assert phone.connect(via=1) == "backend:0"


@FAMILIES
def test_a_reused_tuple_connects_where_its_last_handshake_was_left_unfinished(wire, ipv6):
    wire.activate(0)
    phone = wire.puppet(ipv6)
    abandoned = phone.syn(via=0)
    phone.start_again()

    def reset_and_call():
        wire.send(1, phone.ip() / TCP(sport=wire.PUPPET_PORT, dport=wire.port, flags="R", seq=abandoned[TCP].ack))
        phone.send_syn(via=1)

    phone.believe(phone.until(lambda segment: segment[TCP].ack == phone.syn_seq + 1, reset_and_call))
    assert works_everywhere(phone, 0)


@TIMESTAMPS
def test_a_cookie_handshake_survives_a_table_change_and_a_move(wire, cookies, timestamps):
    wire.activate(0)
    phone = wire.puppet(timestamps=timestamps)
    phone.believe(phone.syn(via=0))
    wire.activate(1)
    # Without timestamps a cookie has no room for the other options.
    assert phone.ask(2, "options") == (("backend:0", "timestamps,sack,wscale") if timestamps else ("backend:0",))


@FAMILIES
@TIMESTAMPS
def test_a_cookie_handshake_survives_losing_its_ack_and_first_segment(wire, cookies, ipv6, timestamps):
    wire.activate(0)
    phone = wire.puppet(ipv6, timestamps)
    phone.believe(phone.syn(via=0))
    for via in range(BALANCERS):
        phone.send(via, "PA", b"second\n", seq=phone.seq + len(b"hello\n"))
    assert answer_strangers(phone, 0.3) == 0
    assert phone.ask(via=1) == ("backend:0", "hello")


@FAMILIES
@TIMESTAMPS
def test_a_silent_phone_whose_cookie_ack_was_lost_is_asked_for_it_again(wire, cookies, ipv6, timestamps):
    wire.activate(0)
    phone = wire.puppet(ipv6, timestamps)
    phone.believe(phone.syn(via=0))
    reminder = phone.until(lambda segment: segment[TCP].flags == "A")
    assert (reminder[TCP].seq + 1) % 2**32 == phone.ack and reminder[TCP].ack == phone.seq
    phone.send(via=1)
    eventually(lambda: wire.lab.sh("backend:0", f"ss -Htn state established dst [{phone.address}]"))


@FAMILIES
def test_a_silent_phone_that_missed_its_reset_is_not_accepted_again_by_its_cookie(wire, cookies, ipv6):
    wire.activate(0)
    phone = wire.puppet(ipv6, timestamps=False)
    phone.believe(phone.syn(via=0))
    phone.send(via=0)
    sockets = f"state established dst [{phone.address}]"
    eventually(lambda: wire.lab.sh("backend:0", f"ss -Htn {sockets}"))
    time.sleep(0.5)  # The gate lends the connection to its shortcut.
    wire.lab.sh("backend:0", f"ss -K {sockets}")
    assert ["R" in segment[TCP].flags for segment in wire.arrivals(phone.address, 1)] == [True]

    phone.send(1, "PA", b"hello\n")
    answer = next(wire.arrivals(phone.address, 5))[TCP]
    assert (answer.flags, answer.seq) == ("R", phone.ack)
    assert not wire.lab.sh("backend:0", f"ss -Htn {sockets}")


@TIMESTAMPS
@pytest.mark.parametrize("believed", [0, 1])
def test_a_syn_that_got_a_cookie_and_then_a_socket_connects_by_either(wire, cookies, believed, timestamps):
    wire.activate(0)
    phone = wire.puppet(timestamps=timestamps)
    cookie = phone.syn(via=0)
    wire.set_on_backends("ipv4/tcp_syncookies", 1)
    later = phone.syn(via=0, wanted=lambda segment: segment[TCP].seq != cookie[TCP].seq)
    phone.believe([cookie, later][believed])
    options = {(True, 0): ("timestamps,sack,wscale",), (True, 1): ("timestamps,sack,wscale",),
               (False, 0): (), (False, 1): ("sack,wscale",)}
    assert phone.ask(1, "options") == ("backend:0", *options[timestamps, believed])


@pytest.fixture
def impatient(wire):
    """The kernels give a handshake up after 3 s, as they do after 7 in a flood."""
    if [int(part) for part in re.findall(r"\d+", platform.release())[:2]] < [6, 10]:
        pytest.skip("a gate revives handshakes from Linux 6.10 on")
    wire.set_on_backends("ipv4/tcp_synack_retries", 1)
    yield
    wire.set_on_backends("ipv4/tcp_synack_retries", 5)


def forgotten_handshakes(wire):
    """A phone of each kind that has had its SYN-ACK, of which the kernel no longer knows."""
    phones = [wire.puppet(ipv6, timestamps) for ipv6 in (False, True) for timestamps in (False, True)]
    for phone in phones:
        phone.believe(phone.syn(via=0))
    time.sleep(3)
    eventually(lambda: not any(wire.lab.sh("backend:0", f"ss -Htan dst [{phone.address}]") for phone in phones))
    return phones


@pytest.mark.parametrize("syncookies", [1, 2])
def test_a_handshake_that_the_kernel_gave_up_finishes_on_the_terms_that_were_agreed(wire, impatient, syncookies):
    wire.activate(0)
    wire.set_on_backends("ipv4/tcp_syncookies", syncookies)
    try:
        phones = forgotten_handshakes(wire)
        wire.activate(1)
        late = [phone.ask(1, "terms") for phone in phones]
        wire.activate(0)
        for phone, terms in zip(phones, late):
            prompt = wire.puppet(phone.ipv6, phone.timestamps)
            prompt.connect(via=0)
            assert terms == prompt.ask(0, "terms")
            assert phone.ask(2, "blob 50000") == ("backend:0", "x" * 50000)
    finally:
        wire.set_on_backends("ipv4/tcp_syncookies", 1)


def test_a_silent_phones_handshake_that_the_kernel_gave_up_while_its_gate_was_down_finishes(wire, impatient):
    wire.activate(0)
    phone = wire.puppet()
    phone.believe(phone.syn(via=0))
    wire.lab.do("kill", "gate:0")
    time.sleep(4)
    wire.lab.do("start", "gate:0")
    phone.until(lambda segment: segment[TCP].flags == "A")
    accepted = f"ss -Htn state established dst [{phone.address}]"
    eventually(lambda: phone.send(via=1) or wire.lab.sh("backend:0", accepted))
    assert works_everywhere(phone, 0)


def test_a_handshake_that_the_kernel_gave_up_finishes_though_its_first_bytes_are_still_missing(wire, impatient):
    wire.activate(0)
    for phone in forgotten_handshakes(wire):
        accepted = f"ss -Htn state established dst [{phone.address}]"
        eventually(lambda: phone.send(via=1, seq=phone.seq + len("hello\n")) or wire.lab.sh("backend:0", accepted))
        assert works_everywhere(phone, 0)


def test_a_handshake_that_the_kernel_gave_up_for_want_of_room_finishes_when_there_is_some(wire, impatient):
    wire.activate(0)
    [staller] = wire.calls(1)
    phones = [wire.puppet(ipv6) for ipv6 in (False, True, False, True)]
    for phone in phones:
        phone.believe(phone.syn(via=0))
    staller.ask("stall 5")
    for phone in phones:
        phone.send(via=0)
    assert [phone.ask(via=1) for phone in reversed(phones)] == [("backend:0", "hello")] * len(phones)


@TIMESTAMPS
def test_a_cookies_ack_that_meets_the_socket_of_a_repeated_syn_is_not_reset(wire, cookies, timestamps):
    wire.activate(0)
    phone = wire.puppet(timestamps=timestamps)
    cookie = phone.syn(via=0)
    wire.set_on_backends("ipv4/tcp_syncookies", 1)
    wire.lab.do("pause", "gate:0", "for_s=0.5")  # So that it takes both packets before it reads the kernel's answers.
    phone.send_syn(via=0)
    phone.believe(cookie)
    phone.send(via=0)
    assert phone.ask(via=0) == ("backend:0", "hello")


def test_an_unfinished_handshake_outlives_its_gates_state(wire):
    wire.activate(0)
    phones = [wire.puppet(ipv6, timestamps) for ipv6 in (False, True) for timestamps in (False, True)]
    for phone in phones:
        phone.believe(phone.syn(via=0))
    time.sleep(16)  # The kernel's next SYN-ACK, at 31 s, is now further off than `ask` waits.
    wire.lab.do("kill", "gate:0")
    wire.lab.do("start", "gate:0", "disk=empty")
    assert [phone.ask(via=1) for phone in phones] == [("backend:0", "hello")] * len(phones)


@pytest.mark.parametrize("disk", ["kept", "empty"])
def test_connections_outlive_their_gate(wire, disk):
    wire.activate(0)
    calls = wire.mixed_calls(each=10)
    wire.activate(1)
    wire.lab.do("kill", "gate:0")
    for call in calls[::2]:
        call.connection.sendall(b"meanwhile\n")
    time.sleep(1)
    wire.lab.do("rehash")
    wire.lab.do("start", "gate:0", f"disk={disk}")
    assert {call.lines.readline() for call in calls[::2]} == {"backend:0 meanwhile\n"}
    assert all(call.works() for call in calls)


def test_a_server_that_stops_listening_refuses_nobody_and_keeps_its_connections(wire):
    wire.activate(0)
    [old] = wire.calls(1)
    wire.activate(*range(BACKENDS))
    old.ask("unlisten")
    try:
        assert "backend:0" not in {call.backend for call in wire.mixed_calls(each=10)}
        assert old.works()
    finally:
        old.ask("listen")
    eventually(lambda: wire.calls(1)[0].backend == "backend:0")


@pytest.mark.parametrize("family", ["-4", "-6"])
def test_a_gates_rule_is_one_that_systemd_networkd_leaves_alone(wire, family):
    assert "proto kernel" in wire.lab.sh("backend:0", f"ip {family} -details rule show table 6080")


def test_a_handshake_whose_ack_was_lost_is_not_taken_for_a_slow_path(wire):
    phone = wire.puppet()
    phone.believe(phone.syn(via=0))
    time.sleep(2.5)
    backend, _ = phone.ask(via=0)
    round_trip_ms = wire.lab.sh(backend, f"ss -tin dst {phone.address} | grep -oP ' rtt:\\K[0-9.]+'")
    assert float(round_trip_ms) < 1000
