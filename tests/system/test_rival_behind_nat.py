"""The late ACK of a port's previous phone opens a socket just before the next phone's ACK comes. That phone is a
real kernel behind a NAT that drops invalid packets. It must answer the gate's questions, and win the socket."""

import time

import pytest

from clients_kit import Radio, own_wire  # noqa: F401
from conftest import eventually
from record_kit import ask

NAT_ADDRESS, PORT = "100.64.0.1", 700
FLAGS_AT, SYN = 33, 2


@pytest.mark.parametrize("timestamps", [1, 0])
def test_a_phone_behind_a_strict_nat_wins_its_port_from_a_dead_socket(fleet, timestamps):
    fleet.activate(0)
    radio = Radio(fleet, 1, 0.02, f"sysctl -qw net.ipv4.tcp_timestamps={timestamps}")
    previous, [phone] = fleet.puppet(), radio.phones
    previous.address, fleet.PUPPET_PORT = NAT_ADDRESS, PORT
    with fleet.losing(received=f"tcp dport {PORT}"):  # Or the NAT's own kernel would answer for it.
        previous.believe(previous.syn(0))
        time.sleep(4.2)  # Until the gate answers another SYN from that port.
    phone.bind(("", PORT))
    radio.loses = lambda packet, upward: upward and not packet[FLAGS_AT] & SYN
    fleet.dial([phone])
    previous.send(0)
    eventually(lambda: fleet.lab.sh("backend:0", f"ss -Htn state established dport = {PORT}"))
    radio.loses = lambda packet, upward: False
    answer = ask(phone, "hello", 20)
    assert answer == "backend:0 hello", f"BROKEN: a phone that had connected got {answer}"
