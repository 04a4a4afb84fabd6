"""The ways in which real TCP resets a connection behind a balancer that owns by 5-tuple alone."""

import time

import pytest
from scapy.layers.inet import TCP

from conftest import eventually
from puppet import PATIENCE_S, data_of
from wire import BACKENDS, BALANCERS, FAMILIES, KINDS, TIMESTAMPS, Call, shared_wire  # noqa: F401


def works_everywhere(phone, backend):
    return [phone.ask(via) for via in range(BALANCERS)] == [(f"backend:{backend}", "hello")] * BALANCERS


def answer_strangers(phone, seconds, losers_seq=None):
    """Sends a challenge ACK through every balancer for each segment that does not fit, and returns their number."""
    strangers = 0
    for segment in phone.receive(seconds):
        if "S" in segment[TCP].flags or data_of(segment) or segment[TCP].seq == losers_seq:
            strangers += 1
            for via in range(BALANCERS):
                phone.send(via)
    return strangers


@TIMESTAMPS
@pytest.mark.parametrize("winner", [0, 1])
def test_a_syn_that_reached_two_backends_resets_neither(wire, winner, timestamps):
    wire.activate(0)
    phone = wire.puppet(timestamps=timestamps)
    first = phone.syn(via=0)
    wire.activate(1)
    second = phone.syn(via=1, wanted=lambda segment: segment[TCP].seq != first[TCP].seq)
    if winner == 1:
        wire.activate(0, 1)
    phone.believe([first, second][winner])
    assert works_everywhere(phone, winner)
    eventually(lambda: answer_strangers(phone, 0.2, [second, first][winner][TCP].seq))  # The loser asks for its ACK.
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
def test_a_handshake_survives_a_table_change_and_a_move(wire, timestamps):
    wire.activate(0)
    phone = wire.puppet(timestamps=timestamps)
    phone.believe(phone.syn(via=0))
    wire.activate(1)
    assert phone.ask(2, "options") == ("backend:0", "timestamps," * timestamps + "sack,wscale")


@FAMILIES
@TIMESTAMPS
def test_a_handshake_survives_losing_its_ack_and_first_segment(wire, ipv6, timestamps):
    wire.activate(0)
    phone = wire.puppet(ipv6, timestamps)
    phone.believe(phone.syn(via=0))
    for via in range(BALANCERS):
        phone.send(via, "PA", b"second\n", seq=phone.seq + len(b"hello\n"))
    assert answer_strangers(phone, 0.3) == 0
    assert phone.ask(via=1) == ("backend:0", "hello")


@FAMILIES
@TIMESTAMPS
def test_a_silent_phone_whose_ack_was_lost_is_asked_for_it_again(wire, ipv6, timestamps):
    wire.activate(0)
    phone = wire.puppet(ipv6, timestamps)
    phone.believe(phone.syn(via=0))
    reminder = phone.until(lambda segment: segment[TCP].flags == "SA")
    assert (reminder[TCP].seq + 1) % 2**32 == phone.ack and reminder[TCP].ack == phone.seq
    phone.send(via=1)
    eventually(lambda: wire.lab.sh("backend:0", f"ss -Htn state established dst [{phone.address}]"))


@FAMILIES
def test_a_silent_phone_that_missed_its_reset_is_not_accepted_again_by_its_cookie(wire, ipv6):
    wire.activate(0)
    phone = wire.puppet(ipv6, timestamps=False)
    phone.believe(phone.syn(via=0))
    phone.send(via=0)
    sockets = f"state established dst [{phone.address}]"
    eventually(lambda: wire.lab.sh("backend:0", f"ss -Htn {sockets}"))
    wire.lab.sh("backend:0", f"ss -K {sockets}")
    assert ["R" in segment[TCP].flags for segment in wire.arrivals(phone.address, 1)] == [True]

    phone.send(1, "PA", b"hello\n")
    answer = next(wire.arrivals(phone.address, 5))[TCP]
    assert (answer.flags, answer.seq) == ("R", phone.ack)
    assert not wire.lab.sh("backend:0", f"ss -Htn {sockets}")


@TIMESTAMPS
@pytest.mark.parametrize("believed", [0, 1])
def test_a_syn_that_was_answered_twice_connects_by_either_answer(wire, believed, timestamps):
    wire.activate(0)
    phone = wire.puppet(timestamps=timestamps)
    answers = [phone.syn(via=0), phone.syn(via=1)]
    phone.believe(answers[believed])
    phone.send_syn(via=0)
    phone.send(via=0)
    assert phone.ask(1, "options") == ("backend:0", "timestamps," * timestamps + "sack,wscale")


def unfinished_handshakes(wire):
    """A phone of each kind that has had its SYN-ACK."""
    phones = [wire.puppet(*kind) for kind in KINDS]
    for phone in phones:
        phone.believe(phone.syn(via=0))
    return phones


def test_a_handshake_that_linux_would_have_given_up_finishes_on_the_terms_that_were_agreed(wire):
    wire.activate(0)
    with wire.setting("net.ipv4.tcp_synack_retries", 1):  # Linux then gives up after 3 s.
        phones = unfinished_handshakes(wire)
        time.sleep(4)
    wire.activate(1)
    late = [phone.ask(1, "terms") for phone in phones]
    wire.activate(0)
    for phone, terms in zip(phones, late):
        prompt = wire.puppet(phone.ipv6, phone.timestamps)
        prompt.connect(via=0)
        assert terms == prompt.ask(0, "terms")
        assert phone.ask(2, "blob 50000") == ("backend:0", "x" * 50000)


def test_a_handshake_that_met_a_full_accept_queue_finishes_when_there_is_room(wire):
    wire.activate(0)
    [staller] = wire.calls(1)
    phones = [wire.puppet(ipv6) for ipv6 in (False, True, False, True)]
    for phone in phones:
        phone.believe(phone.syn(via=0))
    staller.ask("stall 4")
    for phone in phones:
        phone.send(via=0)
    assert [phone.ask(via=1) for phone in reversed(phones)] == [("backend:0", "hello")] * len(phones)


def test_an_unfinished_handshake_outlives_its_gates_state(wire):
    wire.activate(0)
    phones = unfinished_handshakes(wire)
    with wire.down("gate", 0, disk="empty"):
        time.sleep(1.5)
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


@TIMESTAMPS
def test_a_handshake_whose_ack_was_lost_is_not_taken_for_a_slow_path(wire, timestamps):
    phone = wire.puppet(timestamps=timestamps)
    phone.believe(phone.syn(via=0))
    time.sleep(2.5)
    backend, _ = phone.ask(via=0)
    round_trip_ms = wire.lab.sh(backend, f"ss -tin dst {phone.address} | grep -oP ' rtt:\\K[0-9.]+'")
    assert float(round_trip_ms) < 1000


@pytest.mark.parametrize("timestamps, bound_s", [(True, 0.9), (False, 2)], ids=["timestamps", "no-timestamps"])
def test_a_servers_first_segment_is_repeated_well_before_3_s(wire, timestamps, bound_s):
    """Only an echo can tell the kernel the handshake's round trip. Without one, its loss probe goes after a second."""
    wire.activate(0)
    phone = wire.puppet(timestamps=timestamps)
    phone.believe(phone.syn(via=0))
    phone.next_data(lambda: phone.send(0, "PA", b"hello\n"))
    assert any(data_of(segment) for segment in phone.receive(bound_s))


@pytest.mark.parametrize("calls_off", [True, False], ids=["resets", "silent"])
def test_a_phone_with_a_fixed_port_and_a_short_dial_timeout_gets_through(wire, calls_off):
    """Its first answer is lost. Each try has a new first number, and a firewall may swallow the phone's RSTs."""
    port, phones = 710 + calls_off, wire.phones(60)

    def dials(phone):
        phone.bind(("", port))
        phone.settimeout(0.3)
        try:
            phone.connect(wire.service_for(phone))
        except TimeoutError:
            phone.close()
            return False
        phone.settimeout(PATIENCE_S)
        return True

    with wire.losing(received=f"tcp dport {port}"):
        assert not dials(phones.pop())
    with wire.losing(sent=f"tcp sport {0 if calls_off else port} tcp flags & rst != 0"):
        phone = next(filter(dials, phones), None)
        assert phone, "60 tries drew no answer"
        assert Call(phone).works()
