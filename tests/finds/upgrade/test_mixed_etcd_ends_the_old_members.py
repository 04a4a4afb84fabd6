"""P3. etcd 3.4 exits in a cluster that has a member of 3.6, and nothing kept them apart. A stand-in names the version,
notes each cluster that it is started in, and runs the installed etcd."""

import shutil

import pytest
from control_kit import takes_a_change
from control_plane import HOVER, ControlPlane
from known import known_issue
from operator_kit import Plane, within
from releases import last_program

STAND_IN = """#!/bin/bash
[ "$1" = --version ] && exec echo "etcd Version: {version}"
echo "$@" >> {starts}
exec {etcd} "${{@/--peer-skip-client-san/--experimental-peer-skip-client-san}}"
"""
ETCD = shutil.which("etcd")


def install(folder, monkeypatch, version):
    """For the controllers that start from now on."""
    program = folder / version / "etcd"
    if not program.exists():
        program.parent.mkdir()
        program.write_text(STAND_IN.format(version=version, starts=program.with_name("starts"), etcd=ETCD))
        program.chmod(0o755)
    monkeypatch.setenv("PATH", str(program.parent), prepend=":")


@pytest.mark.parametrize("usual, odd, disk", [("3.4.23", "3.6.5", "kept"), ("3.6.5", "3.4.23", "empty")])
def test_the_odd_one_stays_out_until_it_has_a_version_that_fits(tmp_path, monkeypatch, usual, odd, disk):
    def start(node, version, **options):
        install(tmp_path, monkeypatch, version)
        plane.start(node, **options)

    with ControlPlane(tmp_path / "fleet") as plane:
        for node in range(3):
            start(node, usual, bootstrap=True)
        plane.wait_for_voters()
        plane.kill(2)
        plane.change_disk(2, disk)
        start(2, odd)
        assert not takes_a_change(plane, 4, nodes=(2,)), "BROKEN: it has joined them"
        assert "cannot run beside" in (plane.folder / "2.log").read_text()
        assert not (tmp_path / odd / "starts").exists()
        assert takes_a_change(plane, 10, nodes=(0, 1))

        plane.kill(2)
        start(2, "3.5.16")
        assert takes_a_change(plane, 30, nodes=(2,), number=9001)


@known_issue("Upgrades")
def test_it_stays_out_in_format_1_too(tmp_path, monkeypatch):
    install(tmp_path, monkeypatch, "3.4.23")
    with Plane(tmp_path / "fleet") as plane:
        plane.program = last_program(tmp_path)
        plane.bootstrap()
        plane.restart_on(HOVER)
        plane.stop(2)
        install(tmp_path, monkeypatch, "3.6.5")
        plane.start(2)
        assert not within(3, (tmp_path / "3.6.5/starts").exists), "BROKEN: it has been started beside the others"
