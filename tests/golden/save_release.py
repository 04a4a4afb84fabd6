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
from releases import GOLDEN
from test_release import contents, make_changes, records

NEXT = GOLDEN / "next"
NO_SECRET = 4 * "0123456789abcdef"  # Stands in for the control key, which no reader needs.
PHONES = """
import os, socket, time
held = [socket.create_connection((os.environ["HOVER_VIP4"], 5222), 20, ("", port)) for port in (20001, 20002, 20003)]
print(held[0].getsockname()[0], flush=True)
time.sleep(300)
"""
# For 12 s, it keeps the longest control datagram of each type that this node sends or gets.
# One with an odd session is in 0.5.0's form, and is left out.
LISTENER = """
import pathlib, socket, sys, time
tap, longest, until = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(3)), {}, time.monotonic() + 12
print(flush=True)
while time.monotonic() < until:
    packet = tap.recv(2000)
    if packet[0] == 0x45 and packet[9] == socket.IPPROTO_UDP and packet[20:24] == 2 * (6081).to_bytes(2, "big"):
        if (datagram := packet[28:])[17] % 2 == 0:
            longest[datagram[1]] = max(longest.get(datagram[1], b""), datagram, key=len)
for kind, datagram in longest.items():
    pathlib.Path(f"{sys.argv[1]}-{kind}").write_bytes(datagram)
"""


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
        save(NEXT / "contents.json", contents(plane))
        plane.hover("backup", NEXT / "backup.json")
        save_keys(folder, NEXT)
    shutil.copy(plane.disk(0) / "copy", NEXT)


def save_fleet(lab, target):
    """The first backend takes three connections and is drained. Every setting is changed, and there is a canary."""
    (target / "messages").mkdir()
    listeners = [lab.popen(node, sys.executable, "-c", LISTENER, target / "messages" / node[:-2])
                 for node in ("backend:0", "control:0")]
    for listener in listeners:
        listener.stdout.readline()
    first, second = (lab.address(f"backend:{index}") for index in range(2))
    lab.hover("backend", "drain", second)
    (target / "phone").write_text(lab.popen("phone", sys.executable, "-c", PHONES).stdout.readline().strip())
    lab.hover("backend", "undrain", second, "--wait")
    lab.hover("explain", (target / "phone").read_text() + ":20001")
    lab.hover("backend", "weight", first, "7")
    lab.hover("backend", "drain", first, "--deadline-s", "3600")
    lab.hover("backend", "add", "10.128.9.1", "--pool", "media", "--zone", "north", "--max-connections", "500")
    lab.hover("backend", "add", "10.128.9.2", "--pool", "canary")
    lab.hover("service", "add", "media", "--ipv4", "192.0.2.77", "--ports", "443", "--pool", "media")
    lab.hover("service", "split", "media", "media=95", "canary=5", "--force")
    lab.hover("exempt", "add", "198.51.100.0/24")
    lab.hover("block", "add", "198.18.0.0/24", "2001:db8:bad::/48", "--for-s", "315360000")
    with LabPlane(lab) as plane:
        plane.insist("/v1/changes", {"op": "settings", "add_ports": [8883, 443], "mtu": 1450, "drain_deadline_s": 700})
        plane.insist("/v1/changes", {"op": "settings", "remove_ports": [443]})
        plane.insist("/v1/changes", {"op": "stamps", "enabled": False})
        save(target / "contents.json", contents(plane))
        save(target / "records.json", records(plane))
    lab.hover("backup", target / "backup.json")

    gate = lab.dir / "disks/memory/gate:0"
    eventually(lambda: int(lab.sh("backend:0", f"cat {gate}/opened | wc -c")) >= 3 * 8, 120)
    for listener in listeners:
        listener.wait()
    time.sleep(3)  # For the last change to reach each disk.
    lab.do("stop", "balancer:0")
    lab.do("stop", "control:0")
    shutil.copy(lab.dir / "disks/control:0/copy", target)
    lab.sh("backend:0", f"cd {gate} && cp $(find . -maxdepth 1 -type f -size +0) {target}")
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
