"""On the router of hosts.py: cut_links.py CUT_S WATCH_S BALANCER... silently cuts those links, and mends them.

Prints the fewest routes that the router had, and for how long after the mending it still lacked one.
Mending needs the kernel's network lock, which the whole machine shares, so it also prints how long the cut really was.
"""

import json
import subprocess
import sys
import time

BALANCERS = 3


def routes():
    shown = (subprocess.check_output(["ip", family, "route", "show", "proto", "bird"], text=True)
             for family in ("-4", "-6"))
    return min(text.count(" via ") for text in shown)


def set_ports(ports, state):
    commands = "".join(f"link set dev {port} state {state}\n" for port in ports)
    subprocess.run(["bridge", "-batch", "-"], input=commands, text=True, check=True)


def watch(seconds):
    began = time.monotonic()
    while (at := time.monotonic() - began) < seconds:
        yield at, routes()
        time.sleep(0.01)


def main(cut_s, watch_s, *ports):
    # Without a port that stays, the bridge would lose its carrier, and so tell BIRD.
    subprocess.run("ip link add stay up master n10.0.1 type ifb", shell=True, stderr=subprocess.DEVNULL)
    set_ports(ports, "disabled")
    began = time.monotonic()
    during = list(watch(float(cut_s)))
    set_ports(ports, "forwarding")
    lasted_s = round(time.monotonic() - began, 2)
    after = list(watch(float(watch_s)))
    print(json.dumps({"fewest_routes": min(count for _, count in during + after), "lasted_s": lasted_s,
                      "late_s": round(max((at for at, count in after if count < BALANCERS), default=0), 2)}))


if __name__ == "__main__":
    main(*sys.argv[1:])
