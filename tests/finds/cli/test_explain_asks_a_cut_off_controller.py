"""A12, A10. The first controller is cut off from the fleet, and the operator still reaches it. Other commands go on to
a controller with a quorum. `explain` takes the first one's answer: that no balancer reaches any gate, that no backend
holds the connection, or that a service does not exist. In the control the last controller is cut off.
"""

import time

from commands_kit import CASES, CHAT_PORT, MEDIA_PORT, Phones, Services


@CASES
def test_explain_finds_a_connection_while_one_controller_is_cut_off(lab, tmp_path, trigger):
    fleet = Services(lab, tmp_path, backends=3)
    cut, others = ("0", "1-2") if trigger else ("2", "0-1")
    fleet.lab.do("partition", f"control:{cut}", f"from=control:{others},balancer:all,backend:all")
    time.sleep(4)
    fleet.add_media(fleet.addresses[2])
    said = ""
    for service, address, port in ("default", fleet.chat, CHAT_PORT), ("media", fleet.media, MEDIA_PORT):
        phones = Phones(fleet.lab)
        phones.dial(1, address, port)
        done = fleet.cli("explain", "{}:{}".format(*phones.names[0]), "--service", service)
        said += done.stdout + done.stderr
    assert said.count("Held by") == 2 and "NOT HEARD" not in said, f"BROKEN:\n{said}"
