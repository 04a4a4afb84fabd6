"""N4. One outsider calls two backends properly, far more often than the phones do, and sends the third garbage that its
server hangs up on. That backend serves every phone, and must keep its share. The control has no outsider."""

import itertools
import sys

from known import known_issue
from pools_kit import PORT, TRIGGER, fleet_of

# A port leads to the same backend each time, so the outsider first finds out which lead to backend:0.
CALLERS = """
import itertools, socket, struct, sys, time
def call(source, line):
    with socket.create_connection((sys.argv[1], int(sys.argv[2])), 10, source) as one:
        one.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        one.send(line)
        return one.recv(99).decode().strip()
sources = [("100.64.0.7", port) for port in range(20000, 20300)]
outsider = itertools.cycle([(one, call(one, b"hello\\n") == "backend:0") for one in sources])
for number in range(300):
    for source, is_victim in itertools.islice(outsider, int(sys.argv[3])):
        call(source, b"junk\\n" if is_victim else b"hello\\n")
    print(call((f"100.64.{1 + number % 15}.1", 0), b"hello\\n"))
    time.sleep(0.02)
"""


@known_issue("Health", at="BROKEN")
@TRIGGER
def test_a_backend_that_hangs_up_on_one_outsider_keeps_its_phones(tmp_path, trigger):
    with fleet_of(tmp_path) as fleet:
        callers = fleet.popen("phone", sys.executable, "-Sc", CALLERS, fleet.vip, str(PORT), "6" if trigger else "0")
        landed = callers.stdout.read().split()
        assert len(landed) == 300
        missed = max(len(list(run)) for is_its, run in itertools.groupby(landed, "backend:0".__eq__) if not is_its)
        assert missed < 35, f"BROKEN: backend:0 got none of {missed} phones in a row; {fleet.ailments()}"
        assert landed[120:].count("backend:0") >= 35, "BROKEN: backend:0 was due 60 of the last 180 phones"
