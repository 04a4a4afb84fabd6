"""Writes the golden files that come from running programs. README.md has the command."""

import json
import re
import shutil
import sys
import tempfile
import time
from pathlib import Path

from conftest import Lab, eventually, hover_lab
from control_kit import LabPlane
from control_plane import ControlPlane
from releases import GOLDEN, keys_in_etcd
from test_release import contents, make_changes

NEXT = GOLDEN / "next"
NO_SECRET = 4 * "0123456789abcdef"  # Stands in for the control key, which no reader needs.
PHONES = """
import os, socket, time
held = [socket.create_connection((os.environ["HOVER_VIP4"], 5222), 20, ("", port)) for port in (20001, 20002, 20003)]
print(held[0].getsockname()[0], flush=True)
time.sleep(300)
"""


class LabStore(LabPlane):
    def connect_to_etcd(self, node):
        link = super().connect_to_etcd(node)
        link._create_connection = self.dial
        return link


def save(path, value):
    path.write_text(json.dumps(value, indent=1) + "\n")


def save_keys(folder, target):
    """The flow key names the fleet in its backups, and the set's key checks its signatures."""
    keys = (folder / "keys/node.toml").read_text().split("\n", 1)[1]
    (target / "keys").mkdir()
    (target / "keys/node.toml").write_text(re.sub(r'(control = \[\s*")\w+', r"\g<1>" + NO_SECRET, keys))


def save_changes(folder):
    with ControlPlane(folder) as plane:
        plane.bootstrap()
        make_changes(plane)
        save(NEXT / "etcd.json", keys_in_etcd(plane))
        save(NEXT / "contents.json", contents(plane))
        plane.hover("backup", NEXT / "backup.json")
        save_keys(folder, NEXT)


def save_fleet(lab, target):
    """The first backend takes three connections and is drained. Every setting is changed."""
    first, second = (lab.address(f"backend:{index}") for index in range(2))
    lab.hover("backend", "drain", second)
    (target / "phone").write_text(lab.popen("phone", sys.executable, "-c", PHONES).stdout.readline().strip())
    lab.hover("backend", "undrain", second, "--wait")
    lab.hover("backend", "weight", first, "7")
    lab.hover("backend", "drain", first, "--deadline-s", "3600")
    with LabStore(lab) as plane:
        plane.insist("/v1/changes", {"op": "settings", "add_ports": [8883, 443], "mtu": 1450, "drain_deadline_s": 700})
        plane.insist("/v1/changes", {"op": "settings", "remove_ports": [443]})
        plane.insist("/v1/changes", {"op": "stamps", "enabled": False})
        save(target / "etcd.json", keys_in_etcd(plane))
        save(target / "contents.json", contents(plane))
    lab.hover("backup", target / "backup.json")

    gate = lab.dir / "disks/memory/gate:0"
    eventually(lambda: int(lab.sh("backend:0", f"cat {gate}/opened | wc -c")) >= 3 * 8, 120)
    time.sleep(3)  # For the last change to reach each disk.
    lab.do("stop", "balancer:0")
    lab.sh("backend:0", f"cd {gate} && cp $(ls standing opened seals) {target}")
    shutil.copy(lab.dir / "disks/balancer:0/backend-set", target)
    save_keys(lab.dir / "fleet", target)


if __name__ == "__main__":
    (NEXT / "fleet").mkdir(parents=True)
    with tempfile.TemporaryDirectory() as scratch:
        save_changes(Path(scratch, "plane"))
        hover_lab("up", "--dir", Path(scratch, "lab"), "--balancers=2", "--backends=2")
        running = Lab(Path(scratch, "lab"))
        try:
            save_fleet(running, NEXT / "fleet")
        finally:
            running.down()
