"""D5, B7. A gate whose disk is full confirms a drain that it could not write down, and never tries the write again. The
backend is reported drained and reboots. Until it hears a newer set, it opens every connection that a balancer with the
older set sends it."""

import time

import pytest

from gate_kit import TRIGGER, fleet, report  # noqa: F401


@TRIGGER
@pytest.mark.parametrize("disk", ["still-full", "freed"])
def test_a_drain_on_a_full_disk_outlasts_a_reboot(fleet, trigger, disk):  # noqa: F811
    site = fleet(balancers=1, backends=2)
    folder = site.own_disk("mount -t tmpfs -o size=1m disk")
    if trigger:
        assert "No space" in site.lab.exec("backend:0", "cp", "/dev/zero", folder, check=False).stderr
    site.keep_balancer_behind()
    drain = site.lab.exec("operator", "hover", "backend", "drain", site.lab.address("backend:0"), check=False)
    assert (drain.returncode != 0) == trigger, "a drain is confirmed just when it is on disk"
    assert site.gate_metric(0, "accepting") == 0
    if disk == "freed":
        site.sh(f"rm -f {folder}/zero")
    if not site.drain_and_wait():
        assert trigger and disk == "still-full"
        return  # It was never reported drained, so nothing was promised.
    time.sleep(3)

    site.lab.do("kill", "backend:0")
    opened = site.opened_after_boot()
    report(opened)
    assert opened == 0, f"BROKEN: a backend that was reported drained opened {opened} of 40 new connections"
