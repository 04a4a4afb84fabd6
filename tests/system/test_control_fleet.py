"""Settings, deadlines and health, as an operator meets them on a fleet that carries real connections."""

import json
import subprocess
import time

from conftest import eventually

# Echoes on the service's port and on 8883, in both families. It listens on 8883 only while it is not told to stop.
SERVER = """
import os, socket, sys, threading, time
def serve(link):
    while link.recv(99):
        link.sendall(os.environ["HOVER_NODE"].encode() + b"\\n")
def accept(listener):
    while True:
        threading.Thread(target=serve, args=[listener.accept()[0]], daemon=True).start()
def listen(port):
    listener = socket.create_server(("::", port), family=socket.AF_INET6, dualstack_ipv6=True)
    threading.Thread(target=accept, args=[listener], daemon=True).start()
    return listener
listen(int(os.environ["HOVER_PORT"]))
second = listen(8883)
while not os.path.exists(sys.argv[1] + os.environ["HOVER_NODE"]):
    time.sleep(0.1)
second.shutdown(socket.SHUT_RDWR)
time.sleep(3600)
"""

# Opens connections on `dial PORT COUNT`, and on any line lists who answers on each of them.
PHONES = """
import json, os, socket, sys
links = []
def who(link):
    try:
        link.sendall(b"?")
        return link.recv(99).decode().strip() or "closed"
    except OSError:
        return "closed"
for words in map(str.split, sys.stdin):
    try:
        for _ in range(int(words[2]) if words else 0):
            links.append(socket.create_connection((os.environ["HOVER_VIP4"], int(words[1] if words[1] != "usual" else
                                                   os.environ["HOVER_PORT"])), timeout=3))
            links[-1].settimeout(15)
    except OSError:
        pass
    print(json.dumps([who(link) for link in links]), flush=True)
"""


class Phones:
    def __init__(self, fleet):
        self.process = fleet.popen("phone", "python3", "-c", PHONES, stdin=subprocess.PIPE)

    def ask(self, line=""):
        print(line, file=self.process.stdin, flush=True)
        return json.loads(self.process.stdout.readline())

    def dial(self, count, port="usual"):
        return self.ask(f"dial {port} {count}")


def two_by_two(lab, tmp_path):
    (tmp_path / "server.py").write_text(SERVER)
    return lab(balancers=2, backends=2, serve=f"python3 {tmp_path}/server.py {tmp_path}/stop-")


def connected(fleet):
    phones = Phones(fleet)
    answers = phones.dial(40)
    assert set(answers) == {"backend:0", "backend:1"}
    return phones, answers


def attempt(fleet, *arguments):
    return fleet.exec("operator", "hover", *arguments, check=False)


def stop_balancer_0(fleet):
    """Its disk is left with the present set, and no later one."""
    time.sleep(1.5)
    fleet.do("stop", "balancer:0")
    eventually(lambda: not fleet.hover("status")["balancers"][0]["up"])


def serving(fleet):
    return {(port["port"], port["family"]): port["serving"] for port in fleet.hover("status")["ports"]}


def test_a_port_comes_and_goes_without_a_restart_and_keeps_its_connections(lab, tmp_path):
    fleet = two_by_two(lab, tmp_path)
    phones = Phones(fleet)
    assert fleet.hover("settings", "--add-ports", "8883")["settings"].endswith(", 8883")
    answers = eventually(lambda: phones.dial(20, 8883))
    assert "closed" not in answers

    fleet.hover("settings", "--remove-ports", "8883")
    assert fleet.hover("settings")["settings"]["removed_ports"] == [8883]
    for node in "balancer:0-1", "gate:0-1":
        fleet.do("kill", node, "for_s=0.2")
    time.sleep(3)
    assert phones.ask() == answers
    assert phones.dial(1, 8883) == answers


def test_nodes_whose_files_name_no_service_take_it_and_a_new_mtu_from_the_set(lab, tmp_path):
    fleet = two_by_two(lab, tmp_path)
    phones, answers = connected(fleet)
    fleet.hover("settings", "--mtu", "1440")
    config = next(fleet.dir.rglob("fleet.toml"))
    config.write_text("[network]" + config.read_text().split("[network]")[1])
    for node in "balancer:0-1", "gate:0-1":
        fleet.do("kill", node, "for_s=0.2", "disk=empty")
    eventually(lambda: set(phones.dial(20)[40:]) == set(answers))
    assert phones.ask()[:40] == answers
    # The programs of the gate's last process serve phones before the new one has the set.
    eventually(lambda: " mtu 1400 " in fleet.sh("backend:0", "ip link show hover0"), 3)


def test_a_drains_own_deadline_is_met_through_two_balancers_in_a_row(lab, tmp_path):
    fleet = two_by_two(lab, tmp_path)
    phones, answers = connected(fleet)
    fleet.hover("backend", "drain", fleet.address("backend:0"), "--deadline-s", "5")
    fleet.do("partition", "backend:0", "from=control:0-2,balancer:1", "for_s=60")
    fleet.do("lag", "balancer:0", "delay_s=5", "for_s=60")
    assert phones.ask() == answers
    eventually(lambda: phones.ask() == [who.replace("backend:0", "closed") for who in answers])


def test_an_undrain_holds_across_a_partition(lab, tmp_path):
    fleet = two_by_two(lab, tmp_path)
    phones, answers = connected(fleet)
    address = fleet.address("backend:0")
    fleet.hover("backend", "drain", address, "--deadline-s", "6")
    for node in "balancer:0", "backend:0":
        fleet.do("partition", node, "from=control:0-2,balancer:1", "for_s=10")
    fleet.hover("backend", "undrain", address)
    time.sleep(11)
    assert phones.ask() == answers


def test_a_balancers_old_set_cannot_end_connections(lab, tmp_path):
    fleet = two_by_two(lab, tmp_path)
    phones, answers = connected(fleet)
    address = fleet.address("backend:0")
    fleet.hover("backend", "drain", address, "--deadline-s", "6")
    stop_balancer_0(fleet)
    fleet.hover("backend", "undrain", address)
    for event in "kill control:0-2", "kill balancer:1", "kill gate:0 for_s=1 disk=empty", "start balancer:0":
        fleet.do(*event.split())
    time.sleep(12)
    assert phones.ask() == answers


def test_a_drain_outlasts_a_reboot(lab, tmp_path):
    fleet = two_by_two(lab, tmp_path)
    stop_balancer_0(fleet)
    fleet.hover("backend", "drain", fleet.address("backend:0"), "--wait")
    for event in "kill control:0-2", "kill balancer:1", "kill backend:0", "start backend:0", "start balancer:0":
        fleet.do(*event.split())
    time.sleep(4)
    assert Phones(fleet).dial(40) == ["backend:1"] * 40


def test_a_deploy_stops_at_a_build_that_lost_a_port_and_spares_the_last_that_has_it(lab, tmp_path):
    fleet = two_by_two(lab, tmp_path)
    first, second = fleet.address("backend:0"), fleet.address("backend:1")
    fleet.hover("settings", "--add-ports", "8883")
    fleet.hover("backend", "drain", first, "--wait")
    fleet.hover("backend", "undrain", first, "--wait")
    time.sleep(5)  # A controller hears of a well gate's ports at one poll in 16.

    fleet.hover("backend", "drain", first, "--wait")
    (tmp_path / "stop-backend:0").touch()
    eventually(lambda: fleet.hover("backend", "list")["backends"][0]["why"])
    failed = attempt(fleet, "backend", "undrain", first, "--wait", "--timeout-s", "2")
    assert failed.returncode == 1 and "port 8883: no server listens" in failed.stderr
    assert serving(fleet)[8883, "ipv4"] == 1
    assert f"port 8883: no server listens): {first}" in attempt(fleet, "status").stdout

    refused = attempt(fleet, "backend", "drain", second)
    assert refused.returncode == 1 and "port 8883" in refused.stderr
    fleet.hover("backend", "drain", second, "--force")
    assert "Port 8883, IPv6: served by NO BACKEND" in attempt(fleet, "status").stdout


def test_status_names_releases_and_explain_needs_only_an_address(lab, tmp_path):
    fleet = two_by_two(lab, tmp_path)
    answers = Phones(fleet).dial(5)
    release = attempt(fleet, "--version").stdout.split()[1]

    def nodes():
        status = fleet.hover("status")
        return status["controllers"] + status["balancers"] + status["backends"]

    eventually(lambda: all(node["release"] == release for node in nodes()))
    assert [node["engine"] for node in fleet.hover("status")["balancers"]] == ["xdp", "xdp"]

    phone = fleet.sh("phone", "ss -Htn state established | awk '{print $3}'").split()
    flows = fleet.hover("explain", phone[0].split(":")[0])["flows"]
    addresses = {name: fleet.address(name) for name in set(answers)}
    assert sorted(flow["client"] for flow in flows) == sorted(phone)
    assert sorted(flow["holders"][0]["address"] for flow in flows) == sorted(addresses[who] for who in answers)
    assert attempt(fleet, "explain", "2001:db8::99").stdout == "No backend holds a connection of this phone.\n"
