"""What a node's gate spends on idle endpoints, and how soon a new one serves.

    endpoint_density.py BIN FOLDER [ENDPOINTS]
"""

import json
import os
import re
import subprocess
import sys
import time
from pathlib import Path

REST_S = 20
# Prints how long it listened before its first client came.
SERVER = """import socket, sys, time
sys.stdin.readline()
listener = socket.create_server(("", 8443))
began = time.monotonic()
listener.settimeout(20)
listener.accept()
print(f"{time.monotonic() - began:.2f}")"""
CLIENT = """import os, socket, time
for _ in range(2000):
    with socket.socket() as call:
        call.settimeout(0.01)
        call.connect_ex((os.environ["HOVER_VIP4"], int(os.environ["HOVER_PORT"])))
    time.sleep(0.002)"""


def gate_of(folder: str) -> Path:
    for process in Path("/proc").glob("[0-9]*"):
        try:
            words = (process / "cmdline").read_text().split("\0")
        except OSError:
            continue
        if words[1:2] == ["gate"] and any(word.startswith(folder + "/") for word in words):
            return process
    raise LookupError("no gate runs")


def megabytes(process: Path) -> float:
    maps = {}
    for descriptor in (process / "fdinfo").iterdir():
        try:
            facts = dict(re.findall(r"(\w+):\s*(\d+)", descriptor.read_text()))
        except OSError:
            continue
        if "map_id" in facts:
            maps[facts["map_id"]] = int(facts["memlock"])
    return (sum(maps.values()) + 1024 * int(re.findall(r"RssAnon:\s*(\d+)", (process / "status").read_text())[0])) / 1e6


def cores(process: Path) -> float:
    def ticks() -> int:
        return sum(map(int, (process / "stat").read_text().split()[13:15]))
    before = ticks()
    time.sleep(REST_S)
    return (ticks() - before) / os.sysconf("SC_CLK_TCK") / REST_S


def main(binaries: str, folder: str, count: str = "100") -> None:
    def lab(verb: str, *words: str) -> list[str]:
        return [f"{binaries}/hover-lab", verb, "--dir", folder, *words]

    def hover(*words: str) -> str:
        return subprocess.check_output(lab("exec", "operator", "--", "hover", *words), text=True)

    subprocess.run(lab("up", "--balancers", "3", "--backends", "1", "--endpoints", count), check=True)
    try:
        time.sleep(5)
        gate = gate_of(folder)
        print(f"{megabytes(gate):.0f} MB and {cores(gate):.3f} cores for the node and {count} endpoints")
        listed = json.loads(hover("backend", "list", "--json"))["backends"]
        hover("backend", "drain", "--force", *(one["address"] for one in listed[1:]))  # With none, all get SYNs.
        for serial in range(5):
            path = Path(listed[0]["netns"]).with_name(f"new{serial}")
            script = f'ln -s /proc/$$/ns/net {path}; echo; exec python3 -c "$0"'
            server = subprocess.Popen(lab("exec", "backend:0", "--", "unshare", "--net", "sh", "-c", script, SERVER),
                                      stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
            assert server.stdout is not None
            server.stdout.readline()
            client = subprocess.Popen(lab("exec", "phone", "--", "timeout", "6", "python3", "-c", CLIENT))
            name = f"{listed[0]['node']}/{path.name}"
            hover("backend", "add", name, "--netns", str(path), "--target-port", "5222=8443")
            time.sleep(serial % 2)  # Every other server begins to listen only once its endpoint is set up.
            print("from listening" if serial % 2 else "from being added", server.communicate("\n")[0].strip(), "s")
            hover("backend", "remove", "--force", name)
            client.wait()
    finally:
        subprocess.run(lab("down"), check=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
