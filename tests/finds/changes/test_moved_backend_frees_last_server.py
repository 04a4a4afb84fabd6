"""A7, api.md: "No change may take away the last backend that serves a port. Another backend counts only once its gate
has said that it serves".
Trigger: a script moves a backend into media's pool, and at once drains the one that was there. Nothing listens on
media's port on the newcomer. In the control the drain comes once the newcomer's gate has said so. The guard reads the
newcomer's last report, from its old pool. That names no fault on media's port, so it counts as serving.
"""

from conftest import eventually
from commands_kit import CASES, CHAT_PORT, MEDIA_PORT, Phones, Services, served


@CASES
def test_the_last_server_stays_until_its_successor_serves(lab, tmp_path, trigger):
    fleet = Services(lab, tmp_path, backends=3)
    old, new = fleet.addresses[1:]
    fleet.add_media(old)
    fleet.restart_server("backend:2", ports=[CHAT_PORT])
    pause = "true" if trigger else "until hover backend list | grep -q not-listening; do sleep 0.1; done; sleep 1"

    for _ in range(3):  # The newcomer's next report may come between the two commands.
        fleet.must("backend", "add", new, "--pool", "default")
        eventually(lambda: fleet.backend(new)["serving"])
        done = fleet.lab.exec("operator", "sh", "-c", f"hover backend add {new} --pool media && {pause} && "
                              f"hover backend drain {old}", check=False)
        if done.returncode == 0:
            break
    answers = Phones(fleet.lab).dial(20, fleet.media, MEDIA_PORT)
    assert "leaves no backend" in done.stderr and served(answers) == 20, (
        f"BROKEN: the unforced drain of media's only server exited {done.returncode}, and new phones got {answers}")
