"""A10 and N28, commands.md: "Interrupting the wait does not cancel the change."
Trigger: the operator's machine loses its way to the controllers for 8 s during `service remove --wait`.
The command ends with "nothing has changed", although the removal is committed and goes on to reset every client.
In the control the same cut meets `backend drain --wait`, which waits through it.
"""

import subprocess
import time

from conftest import eventually
from commands_kit import CASES, MEDIA_PORT, Phones, Services, served


@CASES
def test_a_wait_that_loses_the_controllers_does_not_deny_its_change(lab, tmp_path, trigger):
    fleet = Services(lab, tmp_path)
    fleet.add_media(fleet.addresses[1])
    phones = Phones(fleet.lab)
    assert served(phones.dial(20, fleet.media, MEDIA_PORT)) == 20
    words = ["service", "remove", "media"] if trigger else ["backend", "drain", "--force", fleet.addresses[1]]
    command = fleet.lab.popen("operator", "hover", *words, "--deadline-s", "12", "--wait", stderr=subprocess.STDOUT)
    eventually(lambda: fleet.service("media")["listeners"][0]["serving"] == 0)
    time.sleep(1)

    fleet.lab.exec("operator", "nft", "table inet cut { chain out { type filter hook output priority 0; "
                   "tcp dport 6082 drop; }; }")
    time.sleep(8)
    fleet.lab.exec("operator", "nft", "delete table inet cut")
    eventually(lambda: served(phones.ask()) == 0, 30)
    fleet.must("service", "add", "media")  # Or a wait that has lasted would take another minute.
    said = command.communicate(timeout=30)[0]
    assert "nothing has changed" not in said, f"BROKEN: all 20 phones were reset by a command that said:\n{said}"
