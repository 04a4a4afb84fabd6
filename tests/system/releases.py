"""The last release's program, and what each release stored."""

import json
import shutil
import subprocess
import tomllib

import pytest

import conftest
import hosts
from conftest import BIN, ROOT, eventually, release_package
from hosts import BACKENDS, BALANCERS, CONTROLLERS

LAST = "0.6.1"
GOLDEN = ROOT / "tests/golden"
NODES = {"controller": CONTROLLERS, "balancer": BALANCERS, "gate": BACKENDS}


def last_program(folder):
    """Unpacks the last release's package in `folder`, and returns its `hover`."""
    subprocess.run(["dpkg", "--extract", release_package(LAST), folder / "old"], check=True)
    return folder / "old/usr/bin/hover"


class LabReleases:
    """Chooses the release that each node of a lab runs when it next starts. All begin on `release`."""

    def __init__(self, folder, monkeypatch, release):
        self.folder = folder
        self.programs = {"old": last_program(folder), "new": BIN / "hover"}
        # The lab runs the `hover` that lies beside it.
        (folder / "hover").write_text(f"""#!/bin/sh
            address=$(echo "$*" | grep -Po -- '--address \\K[0-9.]+')
            for program in {folder}/runs-$address {folder}/runs-$1 {BIN}/hover; do
              [ ! -e $program ] || exec $program "$@"
            done""")
        (folder / "hover").chmod(0o755)
        monkeypatch.setitem(conftest.hover_lab.__kwdefaults__, "program", shutil.copy(BIN / "hover-lab", folder))
        self.choose(release, *NODES)

    def choose(self, release, *nodes):
        """`release` is old or new. A node is a role, or an address, which overrules its role."""
        for node in nodes:
            (link := self.folder / f"runs-{node}").unlink(missing_ok=True)
            link.symlink_to(self.programs[release])


def golden(folder, name):
    return json.loads((GOLDEN / folder / f"{name}.json").read_text())


def put_state_folder(plane, folder, *nodes):
    """Gives controllers the state folder that 0.5.0 left when it was killed with a golden folder's store in etcd."""
    for node in nodes:
        shutil.rmtree(plane.disk(node), ignore_errors=True)
        plane.disk(node).mkdir()
        subprocess.run(["tar", "-xf", GOLDEN / folder / "controller.tar.xz", "-C", plane.disk(node)], check=True)


def upgrade_from_store(plane, folder):
    put_state_folder(plane, folder, 0, 1, 2)
    plane.start(0, 1, 2)


def become_fleet(plane, folder):
    """Gives a new plane the name of the fleet that made a golden backup. Since 0.5.0 the flow key names a fleet."""
    backup = golden(folder, "backup")
    config, keys = plane.folder / "fleet.toml", plane.folder / "keys/node.toml"
    config.write_text(config.read_text().replace('"192.0.2.1"', json.dumps(backup["service"])))
    if "fleet" in backup["version"]:
        own, saved = (tomllib.loads(path.read_text())["flow"] for path in (keys, GOLDEN / folder / "keys/node.toml"))
        keys.write_text(keys.read_text().replace(own, saved))


class Upgrade:
    """Sets a site up on the last release, by that release's manual. Then moves its nodes, one at a time."""

    def __init__(self, site, balancer_options="", init_options=""):
        self.site = site
        self.old, self.new = site.folder / "old", site.folder / "new"  # Each holds one package.
        last_program(site.folder)
        shutil.copy(release_package(LAST), self.old)
        self.new.mkdir()
        shutil.move(next(site.folder.glob("windhover_*.deb")), self.new)

        site.type(f"cd {self.old}")
        site.type(f'hover() {{ command hover "$@" $([ "$1" != init ] || echo {init_options}); }}')
        (site.folder / "docs").symlink_to("old/usr/share/doc/windhover")
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(hosts, "ROOT", site.folder)
            site.follow(*hosts.NEW_FLEET[:2])
            for host in BALANCERS:
                site.sh(host, f"echo BALANCER_OPTIONS={balancer_options} >> /etc/windhover/node.env")
            site.follow(*hosts.NEW_FLEET[2:])
        eventually(lambda: site.next_hops() == [3, 3])

    def roll(self, host, role, release):
        """`release` is `self.old` or `self.new`."""
        self.site.sh(host, f"""dpkg --install {release}/windhover_*.deb; systemctl restart windhover-{role}
            timeout 30 sh -c 'until hover doctor > /run/doctor; do sleep 0.2; done' || ! cat /run/doctor""")
        self.assert_runs(host, release)
        eventually(lambda: self.site.next_hops() == [3, 3])

    def assert_runs(self, host, release):
        version = next(release.glob("windhover_*.deb")).name.split("_")[1]
        process = "$(ss -Hltnp sport = :6083 | grep -Pom1 'pid=\\K[0-9]+')"
        assert version in self.site.sh(host, f"/proc/{process}/exe --version")
