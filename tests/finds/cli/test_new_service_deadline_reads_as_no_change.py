"""A5 and A13, commands.md: "`--dry-run` shows what would change", and the log shows who changed what.
Trigger: a service is draining with 600 s to go, and `service remove --deadline-s 2` is run.
The dry run says "0 would change" and the command says "Already so", yet it moves the deadline, and resets every client.
In the control the same is done to a backend's drain, which is reported as a change.
"""

from conftest import eventually
from commands_kit import CASES, MEDIA_PORT, Phones, Services, served


@CASES
def test_a_command_that_brings_a_deadline_forward_says_so(lab, tmp_path, trigger):
    fleet = Services(lab, tmp_path)
    fleet.add_media(fleet.addresses[1])
    phones = Phones(fleet.lab)
    assert served(phones.dial(20, fleet.media, MEDIA_PORT)) == 20
    command = ["service", "remove", "media"] if trigger else ["backend", "drain", "--force", fleet.addresses[1]]
    fleet.must(*command)

    rehearsal = fleet.must(*command, "--deadline-s", "2", "--dry-run")
    assert served(phones.ask()) == 20
    said = fleet.must(*command, "--deadline-s", "2")
    eventually(lambda: served(phones.ask()) == 0, 30)
    assert "0 would change" not in rehearsal and "Already so" not in said, (
        f"BROKEN: all 20 phones were reset by a command that said {said!r}, after a dry run that said {rehearsal!r}")
