"""A7, api.md: "No change may take away the last backend that serves a port".
Trigger: a split gives a port to a pool that it did not name, whose server does not listen. No gate can have tried that
port, so the split succeeds and nobody is served. In the control the pool is named with 0% first.
"""

from commands_kit import CASES, CHAT_PORT, Phones, Services, served


@CASES
def test_a_split_to_a_pool_that_listens_nowhere_is_refused(lab, tmp_path, trigger):
    fleet = Services(lab, tmp_path)
    fleet.must("backend", "add", fleet.addresses[1], "--pool", "green")
    fleet.restart_server("backend:1", ports=[])
    if not trigger:
        fleet.must("service", "split", "default", "default=100", "green=0")

    done = fleet.cli("service", "split", "default", "green=100")
    answers = Phones(fleet.lab).dial(20, fleet.chat, CHAT_PORT)
    assert done.returncode == 1 and served(answers) == 20, (
        f"BROKEN: the split exited {done.returncode}, and new phones got {answers}")
