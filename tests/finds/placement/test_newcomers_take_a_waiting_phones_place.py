"""N12. "A client that has connected and finds no place waits for the next." A burst leaves connected phones waiting at
full backends. Every connection closes a second after its answer, but new clients keep dialling, and take the freed
places before the waiting phones ask again. In the control nobody else dials."""

import select
import time

from clients_kit import TRIGGER, Radio, begin_dialling, connected, own_wire  # noqa: F401
from known import known_issue

PHONES, CAP, NEWCOMERS_PER_S, SECONDS = 90, 10, 40, 20


@known_issue("Shares")
@TRIGGER
def test_a_connected_phone_gets_a_place_before_those_that_dial_later(fleet, trigger):
    fleet.lab.hover("backend", "add", "10.128.0.1", "10.128.0.2", "10.128.0.3", "--max-connections", CAP)
    newcomers = [each for _ in range(SECONDS // 5) for each in fleet.sockets("phone", 5 * NEWCOMERS_PER_S)]
    radio = Radio(fleet, PHONES, delay_s=0.05)
    time.sleep(5)
    begin_dialling(fleet, radio.phones)
    waiting = set(connected(radio.phones, 0.8, b"hello\n"))
    dialling, asking, leaving, served, began = set(), set(waiting), [], 0, time.monotonic()
    print(len(waiting), "connected")
    while (now := time.monotonic()) < began + SECONDS:
        while trigger and len(newcomers) > (began + SECONDS - now) * NEWCOMERS_PER_S:
            dialling.add(phone := newcomers.pop())
            begin_dialling(fleet, [phone])
        for phone in connected(dialling, 0.005, b"hello\n"):
            dialling.remove(phone)
            asking.add(phone)
        poller = select.poll()
        for phone in asking:
            poller.register(phone, select.POLLIN)
        answered = {fd for fd, _ in poller.poll(5)}
        for phone in [phone for phone in asking if phone.fileno() in answered]:
            served += phone not in waiting
            asking.remove(phone)
            waiting.discard(phone)
            leaving.append((now + 1, phone))
        while leaving and leaving[0][0] < now:
            leaving.pop(0)[1].close()
    assert not waiting, f"BROKEN: after {SECONDS} s {len(waiting)} still wait, and {served} later clients were served"
