"""Quick hellos behind real BIRD, on the hosts of docs/deploy.md. Run as root after `make`.

    behind_bird.py loss WAY...             what the loss of a host delays; the ways take turns
    behind_bird.py flood WAY RATE SECONDS  false withdrawals while one core holds a balancer, its BIRD and a flood;
                                           needs the target experiment-flood_link

A way is the BFD interval in ms, and may end in one of these:
    +bird   the balancer's BIRD answers the router, as in 0.3.0
    +take   a peer watches the balancer at 10 ms, and takes over its next hop by ARP
    +tell   such a peer tells the router "down" in the balancer's name
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from importlib import import_module
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).parents[2] / "tests/system"))
hosts, conftest = import_module("hosts"), import_module("conftest")

ROUNDS, LOSSES_PER_ROUND, PHONES = 3, 5, 3000
VICTIM, PEER, ROUTER = hosts.BALANCERS[0], hosts.BALANCERS[1], hosts.ROUTER
ROLE = f"/usr/bin/python3 {Path(__file__).resolve().with_name('behind_bird_roles.py')}"
ROOMY = "prlimit --nofile=8192"


def set_way(site: Any, way: str) -> None:
    interval, _, twist = way.partition("+")
    timers = f"interval {interval} ms; idle tx interval 100 ms; multiplier 3;"
    site.sh(ROUTER, f"""sed -i '/^protocol bfd/d' /etc/bird/bird.conf
        echo 'protocol bfd {{ debug {{ events }}; interface "*" {{ {timers} }}; }}' >> /etc/bird/bird.conf
        grep -q '^log' /etc/bird/bird.conf || echo 'log "/run/bird/log" all;' >> /etc/bird/bird.conf
        systemctl restart bird""")
    site.sh(PEER, "if [ -e /run/watcher ]; then kill $(cat /run/watcher); rm /run/watcher; fi")
    own = f'interface "eth0" {{ {timers} }}; neighbor {ROUTER}; neighbor {hosts.ipv6_of(ROUTER)};'
    site.sh(VICTIM, f"""sed -i 's/strict bind yes;.*/strict bind yes; {own if twist == "bird" else ""}/' \
        /usr/share/windhover/bird.conf; systemctl restart bird""")
    if twist in ("take", "tell"):
        site.sh(PEER, f"{ROLE} watcher {twist} {VICTIM} {ROUTER} > /run/accused 2>&1 & echo $! > /run/watcher")
    time.sleep(2)
    await_routes(site)


def await_routes(site: Any) -> float:
    began = time.monotonic()
    conftest.eventually(lambda: site.next_hops() == [3, 3], 120)
    return time.monotonic() - began


def loss(site: Any, *ways: str) -> None:
    for host in hosts.BACKENDS:
        site.sh(host, f"systemctl stop mosquitto; {ROOMY} {ROLE} server > /run/server 2>&1 &")
    time.sleep(3)
    phones = site.popen(hosts.PHONES, f"{ROOMY} {ROLE} phones {hosts.IPV4} {PHONES}")

    def echoes() -> Any:
        print(file=phones.stdin, flush=True)
        return json.loads(phones.stdout.readline())

    echoes()
    its_ports = set(json.loads(site.sh(ROUTER, f"{ROLE} ports {VICTIM}")))

    def lose_host() -> list[float]:
        await_routes(site)
        time.sleep(1)
        echoes()
        began = time.monotonic()
        site.sh(ROUTER, f"bridge link set dev {VICTIM} state disabled; sleep 2.5")
        site.sh(ROUTER, f"bridge link set dev {VICTIM} state forwarding; ip neighbour flush {VICTIM}")
        return [wait for port, due, wait in echoes() if port in its_ports and began <= due < began + 1]

    for way in ways * ROUNDS:
        set_way(site, way)
        assert "Error" not in (log := site.sh(PEER, "cat /run/accused", check=False)), log
        losses = [lose_host() for _ in range(LOSSES_PER_ROUND)]
        waits = sorted(sum(losses, []))
        shares = [round(100 * sum(wait > 0.1 for wait in each) / len(each), 1) for each in losses]
        print(f"{way}: {100 * sum(wait > 0.1 for wait in waits) / len(waits):.1f}% of {len(waits)} delayed {shares},",
              f"p99.9 {1000 * waits[len(waits) * 999 // 1000]:.0f} ms", flush=True)
        if way.endswith(("take", "tell")):
            await_routes(site)
            site.sh(PEER, f"ip route add {VICTIM} dev lo; sleep 0.1; ip route del {VICTIM}; sleep 1")
            print(f"{way}: after a false alarm, routes lacked for a further {await_routes(site):.1f} s", flush=True)


def flood(site: Any, way: str, rate: str, seconds: str) -> None:
    set_way(site, way)
    core, senders = os.environ.get("CORE", "0"), 3
    thread = start_receive_thread(site)
    subprocess.run(["taskset", "-pc", core, thread], check=True, stdout=subprocess.DEVNULL)
    site.sh(VICTIM, f"for id in $(cat /run/windhover-balancer.main /run/bird.main); do taskset -apc {core} $id; done")
    mac = json.loads(site.sh(VICTIM, "ip -json link show eth0"))[0]["address"]

    def tally() -> list[int]:
        sent = json.loads(site.sh(ROUTER, f"ip -json -stats link show {VICTIM}"))[0]["stats64"]["tx"]
        downs = site.sh(ROUTER, f"grep -c 'to {VICTIM} changed state from Up' /run/bird/log", check=False)
        accused = site.sh(PEER, "cat /run/accused", check=False).count("accused\n")
        busy_ns = Path(f"/proc/{thread}/schedstat").read_text().split()[0]
        return [sent["packets"], sent["dropped"], int(downs), accused, int(busy_ns)]

    before = tally()
    command = f"{conftest.BIN}/experiment-flood_link n10.0.1 {mac} {hosts.IPV4} {int(rate) // senders} {seconds}"
    for sender in [site.popen(ROUTER, command) for _ in range(senders)]:
        assert sender.wait() == 0, sender.stdout.read()
    taken, lost, downs, accused, busy_ns = (after - first for first, after in zip(before, tally()))
    print(f"{way}: {downs} false withdrawals and {accused} accusations in {seconds} s;",
          f"{(taken + lost) // int(seconds)} packets/s offered, {100 * lost / (taken + lost):.0f}% lost at the ring,",
          f"the receive thread on the core {busy_ns / int(seconds) / 1e7:.0f}% of the time", flush=True)


def start_receive_thread(site: Any) -> str:
    """Has a kernel thread poll the victim's device, and returns its id. It is named after the device."""
    name = f"v{os.getpid()}"
    site.sh(VICTIM, f"""mount -t sysfs host /sys; ip link set eth0 name {name}
        echo 1 > /sys/class/net/{name}/threaded; ip link set {name} name eth0""")
    time.sleep(2)
    await_routes(site)
    return subprocess.check_output(["pgrep", f"^napi/{name}-"], text=True).strip()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        hosts_site = hosts.Site(Path(folder))
        hosts_site.build()
        hosts_site.follow(*hosts.NEW_FLEET)
        globals()[sys.argv[1]](hosts_site, *sys.argv[2:])
