"""N36 and N37, traffic.md: `top` shows what clients sent "over all balancers", and `capture` "says how many packets it
lost, and which nodes did not answer".
Trigger: one of two balancers is cut off from the controllers, and keeps forwarding as promised.
Both commands ask only the balancers that are up, and name none of the others, so half the traffic is missing unsaid.
"""

import json
import subprocess

import pytest
from conftest import eventually
from commands_kit import CASES, CHAT_PORT, Phones, Services, segments_with_data, served

COUNT = 60


@CASES
@pytest.mark.parametrize("command", ["top", "capture"])
def test_it_has_all_the_traffic_or_names_the_balancer_that_is_missing(lab, tmp_path, trigger, command):
    fleet = Services(lab, tmp_path)
    phones = Phones(fleet.lab)
    if trigger:
        fleet.lab.do("partition", "balancer:1", "from=control:all", "for_s=120")
        eventually(lambda: not fleet.lab.hover("status")["balancers"][1]["up"])

    if command == "top":
        assert served(phones.dial(COUNT, fleet.chat, CHAT_PORT)) == COUNT
        answer = fleet.lab.hover("top")
        seen = round(answer["services"][0]["syns_per_s"] * answer["window_s"])
        named = answer["silent_balancers"]
    else:
        phones.dial(1, fleet.chat, CHAT_PORT)
        source, file = phones.names[0][0], tmp_path / "phone.pcap"
        capture = fleet.lab.popen("operator", "hover", "capture", source, "-w", file, "--for-s", "3", "--json",
                                  stderr=subprocess.PIPE)
        assert "Capturing" in capture.stderr.readline()
        assert served(phones.dial(COUNT, fleet.chat, CHAT_PORT)) == COUNT
        answer = json.loads(capture.communicate(timeout=30)[0])
        seen, named = segments_with_data(file, source), answer["silent_nodes"] or answer["lost"]
    assert len(fleet.lab.ecmp()) == 2
    assert seen >= COUNT or named, f"BROKEN: `{command}` has {seen} of {COUNT} calls, and says that nothing is missing"
