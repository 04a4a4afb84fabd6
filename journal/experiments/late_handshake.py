"""Four phones take a SYN-ACK, say nothing for 200 s, and then speak. It is too slow for the suite:

  PYTHONPATH=tests/system python3 -m pytest -p conftest journal/experiments/late_handshake.py -k udp
"""

import time
from typing import Any

from wire import shared_wire  # noqa: F401


def test_a_handshake_can_finish_long_after_linux_would_have_given_it_up(wire: Any) -> None:
    wire.activate(0)
    phones = [wire.puppet(ipv6, timestamps) for ipv6 in (False, True) for timestamps in (False, True)]
    for phone in phones:
        phone.believe(phone.syn(via=0))
    time.sleep(200)
    for phone in phones:
        assert phone.ask(via=1) == ("backend:0", "hello")
