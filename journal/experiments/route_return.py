"""How soon routes return after a cut, and how long phones wait, under each way to configure BIRD.

Run as root after `make`, in a clone that has the tag v0.3.0: route_return.py WAY
"""

import json
import subprocess
import sys
import tempfile
import time
from importlib import import_module
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).parents[2] / "tests/system"))
hosts, conftest = import_module("hosts"), import_module("conftest")

BFD = 'protocol bfd { interface "*" { interval 100 ms; idle tx interval 100 ms; multiplier 3; }; }'
KERNEL = "".join(f"protocol kernel {{ merge paths on; ipv{family} {{ export all; }}; }}\n" for family in (4, 6))
QUICK = "connect delay time 1; connect retry time 1; error wait time 0, 0;"


def sessions(options: str, channel: str = "") -> str:
    channels = " ".join(f"ipv{family} {{ import all; export none; {channel.format(family)} }};" for family in (4, 6))
    return "".join(f"protocol bgp {{ local as 65000; neighbor {host} as 65001; {options} {channels} }}\n"
                   for host in hosts.BALANCERS)


def next_hops(family: int) -> list[str]:
    return [host if family == 4 else hosts.ipv6_of(host) for host in hosts.BALANCERS]


TRACKED = "".join(
    f"ipv{family} table hops{family}; protocol static {{ ipv{family} {{ table hops{family}; }}; "
    + " ".join(f"route {hop}/{bits} via {hop} bfd;" for hop in next_hops(family)) + " }\n"
    for family, bits in ((4, 32), (6, 128)))
STATIC = "".join(
    f"protocol static {{ ipv{family}; route {prefix} " + " ".join(f"via {hop} bfd" for hop in next_hops(family)) + "; }"
    for family, prefix in ((4, f"{hosts.IPV4}/32"), (6, f"{hosts.IPV6}/128")))
RELEASED = sessions("bfd on; connect delay time 1; error wait time 1, 10;")
# The router's configuration. The balancers have the packaged one, but under "released".
WAYS = {
    "released": RELEASED,
    "released-router": RELEASED,
    "no-backoff": sessions(f"bfd on; {QUICK}"),
    "graceful": sessions(f"bfd graceful; {QUICK}"),
    "tracked": TRACKED + sessions(QUICK, "gateway recursive; igp table hops{};"),
    "tracked-hold-9": TRACKED + sessions(QUICK, "gateway recursive; igp table hops{};"),
    "static": STATIC,
}
# Which balancers are cut, for how long, and how often.
CUTS = [(3, 0.45, 6), (1, 0.33, 4), (1, 0.45, 4), (1, 1.3, 3), (1, 3, 3), (1, 7.5, 3), (1, 15, 3), (3, 7.5, 1)]


def main(site: Any, way: str) -> None:
    site.build()
    site.follow(*hosts.NEW_FLEET[:-1])
    template = "windhover_tracking_router" if way == "tracked" else "windhover_router"
    for host in hosts.BALANCERS:
        site.sh(host, f"sed -i 's/from windhover_[a-z_]*/from {template}/' /etc/bird/bird.conf; systemctl restart bird")
    if way == "released":
        old = subprocess.check_output(["git", "show", "v0.3.0:packaging/bird.conf"], text=True)
        for host in hosts.BALANCERS:
            site.sh(host, f"cat > /usr/share/windhover/bird.conf <<'END'\n{old}END\nsystemctl restart bird")
    site.sh(hosts.ROUTER, f"cat > /etc/bird/bird.conf <<'END'\nrouter id {hosts.ROUTER}; protocol device {{}}\n"
                          f"{BFD}\n{KERNEL}{WAYS[way]}\nEND\nbird -p; systemctl restart bird")
    phones = hosts.Phones(site)
    for count, cut_s, times in CUTS[:2] if way.startswith("released") else CUTS:
        conftest.eventually(lambda: site.next_hops() == [3, 3], 60)
        time.sleep(2)
        phones.ask("talk 6")
        phones.ask("check")
        cut = f"python3 {hosts.HERE}/cut_links.py {cut_s} 4.55 {' '.join(hosts.BALANCERS[:count])}"
        trials = [json.loads(site.sh(hosts.ROUTER, cut)) for _ in range(times)]
        print(f"{way}: {count} cut for {cut_s} s: late {[trial['late_s'] for trial in trials]},",
              f"fewest {[trial['fewest_routes'] for trial in trials]},", end=" ", flush=True)
        print("longest wait", phones.ask("check")["longest_wait_s"], flush=True)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        hosts_site = hosts.Site(Path(folder))
        try:
            main(hosts_site, sys.argv[1])
        finally:
            hosts_site.close()
