"""C11: "A removed port keeps its connections". Trigger: the port is 65535, which no routing rule can name. Once it is
removed, the gate's IPv6 rule goes by port again, and the replies on that port's connections miss the gate.
"""

import time

from conftest import eventually
from operator_kit import CASES, PORT, Fleet, Phones, served


@CASES
def test_the_highest_port_keeps_its_connections_when_it_is_removed(lab, tmp_path, trigger):
    port = 65535 if trigger else 65534
    fleet = Fleet(lab, tmp_path, build={"ports": [PORT, port]}, backends=1, balancers=1)
    fleet.lab.hover("settings", "--add-ports", str(port))
    eventually(lambda: served(Phones(fleet.lab, patience_s=3).dial(20, port)) == 20)
    phones = Phones(fleet.lab, patience_s=15)
    assert served(phones.dial(20, port)) == 20

    fleet.lab.hover("settings", "--remove-ports", str(port))
    time.sleep(3)
    answers = phones.ask()
    assert served(answers) == 20, f"BROKEN: its phones, half of them on IPv6, got {answers}"
