"""P3. A controller is lost, and an empty host takes its address. Trigger: the new host's etcd is an earlier version
than the others'. Such a member refuses to join a running cluster, and a script stands in for it here."""

import shutil

import control_plane
from control_kit import takes_a_change
from operator_kit import CASES

plane = control_plane.founded
EARLIER_ETCD = """#!/bin/sh
case "$*" in *--initial-cluster-state=existing*) echo "incompatible with current running cluster"; exit 1; esac
exec {etcd} "$@"
"""


@CASES
def test_a_new_host_with_an_earlier_etcd_votes(plane, tmp_path, monkeypatch, trigger):
    plane.kill(2)
    plane.change_disk(2, "empty")
    if trigger:
        (tmp_path / "bin").mkdir()
        (tmp_path / "bin/etcd").write_text(EARLIER_ETCD.format(etcd=shutil.which("etcd")))
        (tmp_path / "bin/etcd").chmod(0o755)
        monkeypatch.setenv("PATH", str(tmp_path / "bin"), prepend=":")
    plane.start(2)
    assert takes_a_change(plane, 20, nodes=(2,)), "BROKEN: the new controller took no change in 20 s"
