"""C1. Behind a stateful firewall, a new phone's SYN is handed to its port's last socket just as a RST ends that on
another core. Nothing answers it, and the firewall is left waiting for that handshake. The port's next connection, if
its first number is lower, is spliced into a firewall that drops its last ACK, and the connected phone hangs."""

import threading
import time

from record_kit import TRIGGER, small_fleet  # noqa: F401

PHONES, COPIES = 40, 200
FIREWALL = "table inet wall { chain in { type filter hook input priority 0; tcp dport %d ct state invalid drop; }; }"


def end_beside_syns(wire, phone, at_once):
    """It aborts, and its port's next phone dials and gives up."""
    reset = bytes(phone.ip() / phone.tcp("RA"))
    phone.start_again()
    phone.syn_seq |= 1 << 30
    syn = bytes(phone.ip() / phone.tcp("S", seq=phone.syn_seq, ack=0))
    dialler = threading.Thread(target=lambda: [wire.send(1, syn) for _ in range(COPIES)])  # One of them may race.
    if at_once:
        dialler.start()
        time.sleep(0.0003)
    wire.send(0, reset)
    if not at_once:
        time.sleep(0.05)
        dialler.start()
    dialler.join()
    time.sleep(0.02)
    phone.send(1, "R", seq=phone.syn_seq + 1, ack=0)


@TRIGGER
def test_a_syn_that_races_a_reset_does_not_hang_the_next_phone(small_fleet, trigger):  # noqa: F811
    wire = small_fleet
    wire.activate(0)
    wire.lab.exec("backend:0", "nft", FIREWALL % wire.port)
    phones = [wire.puppet() for _ in range(PHONES)]
    for phone in phones:
        assert phone.connect(via=0) == "backend:0"
        end_beside_syns(wire, phone, trigger)
    for phone in phones:
        lower = phone.syn_seq - (1 << 29)
        phone.start_again()
        phone.seq = phone.syn_seq = lower
        phone.believe(phone.syn(0, lambda segment: segment.ack == lower + 1))  # noqa: B023
        try:
            assert phone.ask(via=0)[0] == "backend:0"
        except AssertionError as failure:
            entry = wire.lab.sh("backend:0", f"grep 'src={phone.address} ' /proc/net/nf_conntrack", check=False)
            raise AssertionError(f"BROKEN: {failure}. The firewall has: {entry}") from None
