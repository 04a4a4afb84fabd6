"""N26, services.md: "A split to a pool with no active backend is refused". A7: no change takes a port's last server.
Trigger: the canary pool has 5% when its only backend is drained for a new build. In the control it has 0%.
The guard skips a pool that was already empty and had a share, so `split canary=100` succeeds and nobody is served.
"""

from commands_kit import CASES, CHAT_PORT, Phones, Services, served


@CASES
def test_a_split_that_leaves_only_an_empty_pool_is_refused(lab, tmp_path, trigger):
    fleet = Services(lab, tmp_path, backends=3)
    phones, canary = Phones(fleet.lab), fleet.addresses[2]
    fleet.must("backend", "add", canary, "--pool", "canary")
    fleet.must("service", "split", "default", *(["default=95", "canary=5"] if trigger else ["default=100", "canary=0"]))
    fleet.must("backend", "drain", canary, "--wait")
    assert served(phones.dial(40, fleet.chat, CHAT_PORT)) == 40

    done = fleet.cli("service", "split", "default", "canary=100")
    answers = phones.dial(40, fleet.chat, CHAT_PORT)
    assert done.returncode == 1 and served(answers) == 40, (
        f"BROKEN: the split exited {done.returncode} with {done.stdout!r}, and new phones got {answers}")
