"""D5, B7. A backend is reported drained, and comes back from a snapshot of its disk. Neither it nor its balancer can
reach any node that has heard of the drain, so it must get no new connections. In the control it has its own disk."""

from gate_kit import TRIGGER, fleet, report  # noqa: F401
from known import known_issue


@TRIGGER
def test_a_drained_backend_with_an_old_disk_opens_nothing_on_an_island(fleet, trigger):  # noqa: F811
    site = fleet(balancers=1, backends=2)
    folder = site.gate_folder(0)
    site.sh(f"mkdir {folder}.old && cp -a {folder}/standing {folder}.old")
    site.keep_balancer_behind()
    site.lab.do("partition", "backend:1", "from=control:0-2", "for_s=120")
    assert site.drain_and_wait()

    site.lab.do("kill", "backend:0")
    if trigger:
        site.sh(f"cp -a {folder}.old/. {folder}", index=1)
    opened = site.opened_after_boot()
    report(opened)
    assert opened == 0, f"BROKEN: a backend that was reported drained opened {opened} of 40 new connections"


@known_issue("Drains")
def test_the_same_holds_when_every_backend_has_rebooted(fleet):  # noqa: F811
    """This looks the same as a power cut, after which phones must be let in: see journal/unconfirmed-boots.md."""
    site = fleet(balancers=1, backends=2)
    folder = site.gate_folder(0)
    site.sh(f"mkdir {folder}.old && cp -a {folder}/standing {folder}.old")
    site.keep_balancer_behind()
    site.lab.do("partition", "backend:1", "from=control:0-2", "for_s=120")
    assert site.drain_and_wait()

    site.lab.do("kill", "backend:0")
    site.sh(f"cp -a {folder}.old/. {folder}", index=1)
    site.lab.do("kill", "backend:1")
    site.lab.do("start", "backend:1")
    opened = site.opened_after_boot()
    assert opened == 0, f"BROKEN: a backend that was reported drained opened {opened} of 40 new connections"
