#!/usr/bin/env python3
"""What a SYN flood costs one gate, before, in and after it: flood_cost.py HOVER_LAB SYNS_PER_S [SECONDS]

The fleet has no real phones, so all that the backend sends to the router is for fake addresses. The fabric counts it.
CPU is the gate process's, and leaves out its BPF programs, which run on the sender's time.
"""

import json
import os
import re
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

COUNTERS = """table ip cost {
  counter syns {}
  counter replies {}
  chain arriving {
    type filter hook prerouting priority -10;
    ip daddr 10.128.0.1 udp dport 6080 counter name syns
    ip saddr 10.128.0.1 udp dport 6080 counter name replies
  }
}"""


def gate_figures() -> dict[str, float]:
    """Runs on the backend."""
    gate = next(path.parent for path in Path("/proc").glob("[0-9]*/cmdline") if b"\0gate\0" in path.read_bytes())
    stat = (gate / "stat").read_text().rsplit(")", 1)[1].split()
    descriptors = [path.read_text() for path in (gate / "fdinfo").iterdir()]
    maps = {re.findall(r"map_id:\s+(\d+)", text)[0]: int(re.findall(r"memlock:\s+(\d+)", text)[0])
            for text in descriptors if "map_id:" in text}
    return {"cpu_s": (int(stat[11]) + int(stat[12])) / os.sysconf("SC_CLK_TCK"),
            "resident_mb": int(stat[21]) * os.sysconf("SC_PAGESIZE") / 1e6, "maps_mb": sum(maps.values()) / 1e6}


def claims() -> dict[str, float]:
    """Runs on the balancer."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    metrics = opener.open(f"http://{os.environ['HOVER_ADDRESS']}:6083/metrics").read().decode()
    return {"claims": float(re.findall(r"^hover_balancer_claims (\S+)", metrics, re.M)[0])}


def measure(program: str, folder: str, rate: int, seconds: int) -> None:
    def lab(command: str, *words: str, given: str = "") -> str:
        return subprocess.run([program, command, "--dir", folder, *words], input=given, check=True, text=True,
                              stdout=subprocess.PIPE).stdout

    def sample() -> dict[str, float]:
        figures = {"at": time.monotonic()}
        for node, probe in [("backend:0", "gate_figures"), ("balancer:0", "claims")]:
            figures |= json.loads(lab("exec", node, "--", sys.executable, __file__, probe))
        for entry in json.loads(lab("exec", "router:0", "--", "nft", "--json", "list", "counters"))["nftables"][1:]:
            figures[entry["counter"]["name"]] = entry["counter"]["packets"]
        return figures

    lab("up", "--balancers=1", "--backends=1")
    try:
        lab("exec", "router:0", "--", "nft", "-f", "-", given=COUNTERS)
        last = sample()
        for phase, length in [("before", 10), ("in", seconds), ("0-10 s after", 10), ("10-70 s after", 60),
                              ("70-130 s after", 60)]:
            if phase == "in":
                lab("do", "flood", "kind=syn", f"flows={rate * seconds}", f"for_s={seconds}")
            time.sleep(length)
            now = sample()
            print(f"{phase:15} {(now['cpu_s'] - last['cpu_s']) / (now['at'] - last['at']):.3f} cores, "
                  f"{now['resident_mb']:.1f} MB resident, {now['maps_mb']:.1f} MB of maps, {now['claims']:.0f} claims, "
                  f"{now['replies'] - last['replies']:.0f} replies", flush=True)
            last = now
        print(f"{last['replies'] / last['syns']:.2f} packets for each of {last['syns']:.0f} fake SYNs")
    finally:
        lab("down")


if __name__ == "__main__":
    if len(sys.argv) == 2:
        print(json.dumps({"gate_figures": gate_figures, "claims": claims}[sys.argv[1]]()))
    else:
        with tempfile.TemporaryDirectory() as scratch:
            measure(sys.argv[1], scratch, int(sys.argv[2]), int(sys.argv[3]) if len(sys.argv) > 3 else 20)
