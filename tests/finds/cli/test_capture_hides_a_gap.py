"""N37, traffic.md: `hover capture` "says how many packets it lost, and which nodes did not answer".
Trigger: a gate is restarted during the capture.
It copies no reply until its order is next renewed. The controller learns that it had forgotten the capture, and says
nothing, so the file shows a server that leaves messages unanswered.
"""

import json
import subprocess
import time

from commands_kit import CASES, CHAT_PORT, Phones, Services, segments_with_data, served


@CASES
def test_a_capture_is_whole_or_says_that_it_is_not(lab, tmp_path, trigger):
    fleet = Services(lab, tmp_path)
    phones, file = Phones(fleet.lab), tmp_path / "phone.pcap"
    assert served(phones.dial(20, fleet.chat, CHAT_PORT)) == 20
    capture = fleet.lab.popen("operator", "hover", "capture", phones.names[0][0], "-w", file, "--for-s", "12", "--json",
                              stderr=subprocess.PIPE)
    assert "Capturing" in capture.stderr.readline()
    if trigger:
        fleet.lab.do("stop", "gate:0")
        fleet.lab.do("start", "gate:0")
    replies = 0
    for _ in range(20):
        replies += served(phones.ask())
        time.sleep(0.2)
    assert capture.poll() is None

    answer = json.loads(capture.communicate(timeout=30)[0])
    saved = segments_with_data(file, fleet.chat)
    assert saved >= replies or answer["lost"] or answer["silent_nodes"], (
        f"BROKEN: the file has {saved} of the {replies} replies that the phone read, and no loss is reported")
