"""B5, C1. Midway through an upgrade, a firewall rule drops UDP 6081 on both upgraded balancers. They hear each other on
the data port, but not the third, which runs 0.4.0 and could carry everything. Both must leave ECMP, since they can look
nothing up, and phones without stamps would hang. In the control the third is upgraded too."""

import shutil
import subprocess
import time

import conftest
from balancer_kit import TRIGGER, fates, wired
from conftest import BIN, eventually, release_package

from .test_blocked_control_port_empties_ecmp import RULE

THIRD = "10.0.16.3"


def use_former_balancer(folder, monkeypatch):
    """The lab runs the `hover` that lies beside it."""
    subprocess.run(["dpkg", "--extract", release_package("0.4.0"), folder], check=True)
    (folder / "hover").write_text(f'#!/bin/sh\n'
                                  f'case "$*" in balancer*{THIRD}*) exec {folder}/usr/bin/hover "$@";; esac\n'
                                  f'exec {BIN}/hover "$@"\n')
    (folder / "hover").chmod(0o755)
    monkeypatch.setitem(conftest.hover_lab.__kwdefaults__, "program", shutil.copy(BIN / "hover-lab", folder))


@TRIGGER
def test_two_deaf_balancers_leave_their_phones_to_one_of_an_earlier_release(tmp_path, monkeypatch, trigger):
    if trigger:
        use_former_balancer(tmp_path / "former", monkeypatch)
    with wired(tmp_path / "lab") as fleet:
        fleet.lab.exec("balancer:0", "nft", RULE)
        eventually(lambda: sorted(fleet.lab.ecmp()) == fleet.balancers[1:])
        calls = fleet.calls(60, timestamps=False)
        fleet.lab.exec("balancer:1", "nft", RULE)
        time.sleep(4)
        seen = fates(calls, 10)
        assert seen == {"answered": 60}, f"BROKEN: ECMP holds {fleet.lab.ecmp()}, and 60 connections are {seen}"
