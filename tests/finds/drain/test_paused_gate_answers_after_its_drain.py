"""B7. Phones' first SYN-ACKs are lost. The gate's process is paused, and `hover backend drain` succeeds without it.
The balancers then send the repeated SYNs to that gate, which answers. So the draining backend gets new connections that
it would have refused had it known. guarantees.md lets such handshakes finish; the brief has no exception."""

import collections
import select
import time

from clients_kit import Radio, begin_dialling, connected, ready
from stream_kit import TRIGGER, fleet  # noqa: F401
PHONES = 200


@TRIGGER
def test_no_syn_is_answered_by_a_backend_whose_drain_has_succeeded(fleet, trigger):  # noqa: F811
    radio = Radio(fleet, PHONES)
    radio.loses = lambda packet, upward: not upward
    time.sleep(1)
    for phone in radio.phones:  # So that their repeats are spread over each second.
        begin_dialling(fleet, [phone])
        time.sleep(1 / PHONES)
    if trigger:
        fleet.lab.do("pause", "gate:0", "for_s=3")
    began = time.monotonic()
    answer = fleet.lab.hover("backend", "drain", "10.128.0.1")
    radio.loses = lambda packet, upward: False
    print(f"the drain took {time.monotonic() - began:.2f} s; unconfirmed: {answer['unconfirmed']}")
    established = connected(radio.phones, 12, b"hello\n")
    served = collections.Counter(phone.recv(99).split()[0].decode() for phone in ready(established, select.POLLIN, 5))
    print(served)
    assert served.total() == PHONES
    assert served["backend:0"] == 0, f"BROKEN: {served['backend:0']} phones connected to it after its drain succeeded"
