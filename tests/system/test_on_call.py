"""What someone on call uses, on a fleet that carries real connections."""

import json
import re
import subprocess

from conftest import BIN, ROOT, eventually

NODES = ["control:0", "control:1", "control:2", "balancer:0", "balancer:1", "backend:0", "backend:1"]

# For each line that it is given, a phone sends a message and prints its own port and the answer.
PHONE = """
import os, socket, sys
link = socket.create_connection((os.environ[sys.argv[1]], int(os.environ["HOVER_PORT"])), timeout=20)
answers = link.makefile()
for line in sys.stdin:
    link.sendall(line.encode())
    print(link.getsockname()[1], answers.readline(), end="", flush=True)
"""


class Phone:
    def __init__(self, fleet, node="phone", family="HOVER_VIP4"):
        self.process = fleet.popen(node, "python3", "-c", PHONE, family, stdin=subprocess.PIPE)
        self.port, self.backend, self.backend_address = self.ask()

    def ask(self):
        print("hello", file=self.process.stdin, flush=True)
        return self.process.stdout.readline().split()[:3]

    def is_connected(self):
        return self.ask() == [self.port, self.backend, self.backend_address]


def scrape(fleet, node):
    return fleet.sh(node, "curl -sS --fail http://$HOVER_ADDRESS:6083/metrics") + "\n"


def samples(fleet, node):
    pairs = (line.split() for line in scrape(fleet, node).splitlines() if not line.startswith("#"))
    return {name: float(value) for name, value in pairs}


def reload_keys(fleet, node):
    """Signals the process that listens on the node's metrics port."""
    pid = re.search(r"pid=(\d+)", fleet.sh(node, "ss -Hltnp sport = :6083"))[1]
    fleet.sh(node, f"kill -HUP {pid}")


def doctor(fleet, node, config, *under):
    done = fleet.exec(node, *under, BIN / "hover", "doctor", "--config", config, check=False)
    faults = dict(line[7:].split(": ", 1) for line in done.stdout.splitlines() if line.startswith("FAULT"))
    assert done.returncode == bool(faults), done.stdout + done.stderr
    return faults


def test_alert_rules_fire_for_faults_and_only_for_faults():
    subprocess.run(["promtool", "test", "rules", ROOT / "tests/system/alerts_test.yml"], check=True)


def test_metrics_are_valid_true_and_as_the_docs_and_alerts_say(lab):
    fleet = lab(backends=2)
    phone = Phone(fleet)
    served = set()
    for node in ("control:0", "balancer:0", phone.backend):
        text = scrape(fleet, node)
        subprocess.run(["promtool", "check", "metrics"], input=text, text=True, check=True)
        served |= set(re.findall(r"^# TYPE (\w+)", text, re.MULTILINE))
    manual = (ROOT / "docs/metrics.md").read_text()
    documented = {name.replace("ROLE", role) for name in re.findall(r"`(hover_\w+)", manual)
                  for role in ("balancer", "gate", "controller")}
    assert served == documented - (set(re.findall(r"`(hover_\w+).*\| Only while", manual)) - served)
    assert all(f"`{reason}`" in manual for reason in re.findall(r'reason="(\w+)"', text))
    rules = (ROOT / "packaging/alerts.yml").read_text()
    assert set(re.findall(r"hover_\w+", rules)) <= documented
    runbook = (ROOT / "docs/operations.md").read_text()
    assert all(f"`{alert}`" in runbook for alert in re.findall(r"alert: (\w+)", rules))

    fleet.hover("backend", "drain", phone.backend_address)
    gate = samples(fleet, phone.backend)
    assert [gate[f"hover_gate_{name}"] for name in ("connections", "opened_connections_total", "draining", "accepting")
            ] == [1, 1, 1, 0]
    eventually(lambda: samples(fleet, "control:0")['hover_controller_backends{state="draining"}'] == 1)
    assert sum(samples(fleet, f"balancer:{index}")["hover_balancer_forwarded_packets_total"] for index in (0, 1)) >= 3


def test_explain_finds_a_connection_and_a_waiting_drain_ends_with_it(lab):
    fleet = lab(backends=2)
    phone = Phone(fleet, family="HOVER_VIP6")
    client = f"[2001:DB8:1::6440:1]:{phone.port}"
    drain = fleet.popen("operator", "hover", "backend", "drain", phone.backend_address, "--wait", "--json",
                        stderr=subprocess.PIPE)
    eventually(lambda: drain.stderr.readline().startswith("Connections left: 1, on 1 backend; deadline in"))

    def balancers_would_find_it():
        told = fleet.exec("operator", "hover", "explain", client).stdout
        assert f"Held by {phone.backend_address} " in told
        return told.count(f"  {phone.backend_address}, ") == 2

    eventually(balancers_would_find_it)
    assert "No backend that answered holds" in fleet.sh("operator", "hover explain 198.18.0.1:1")
    assert phone.is_connected() and drain.poll() is None

    phone.process.stdin.close()
    assert drain.wait(timeout=20) == 0
    assert json.load(drain.stdout)["changed"][0]["after"]["state"] == "draining"
    fleet.hover("backend", "remove", phone.backend_address, "--wait")
    assert len(fleet.hover("backend", "list")["backends"]) == 1


def test_keys_are_rotated_one_node_at_a_time_without_a_reset(lab):
    fleet = lab(backends=2)
    phones = [Phone(fleet), Phone(fleet, "phone-no-timestamps")]

    def keys_of(node):
        return sorted(name.split("{")[1] for name in samples(fleet, node) if "key_info" in name)

    first = keys_of(NODES[0])
    for step in ("add", "use", "retire"):
        fleet.exec("operator", "hover", "keys", step)
        for node in NODES:
            before = keys_of(node)
            reload_keys(fleet, node)
            eventually(lambda: keys_of(node) != before)
            assert all(phone.is_connected() for phone in phones)
    assert len(set(first) & set(keys_of(NODES[0]))) == 1, "only the flow key stays"

    # A balancer with nothing but the new keys must get the set, and then find the old connections.
    fleet.do("kill", "balancer:all")
    eventually(lambda: not fleet.ecmp())
    fleet.do("start", "balancer:0", "disk=empty")
    assert all(phone.is_connected() for phone in phones)
    assert Phone(fleet).is_connected()
    assert fleet.hover("backend", "drain", phones[0].backend_address)["changed"]


def test_doctor_finds_each_fault_and_its_own_advice_mends_it(lab, tmp_path):
    fleet = lab(backends=2)
    shared = fleet.dir / "fleet/fleet.toml"
    config = tmp_path / "host/fleet.toml"
    subprocess.run(["install", "-Dm644", shared, config], check=True)
    assert "No such file" in doctor(fleet, "backend:0", config)["keys"]
    subprocess.run(["install", "-Dm644", shared.parent / "keys/node.toml", config.parent / "keys/node.toml"],
                   check=True)
    fleet.sh("backend:0", "ip link set eth0 mtu 1400 && sysctl net.ipv4.tcp_syncookies=0"
             " && ip link add side0 type veth peer name side1 && ip link set side0 up && ip link set side1 up"
             f" && ip route add {fleet.address('control:2')} dev side0")

    faults = eventually(lambda: "server" in (found := doctor(fleet, "backend:0", config)) and found)
    assert set(faults) == {"keys", "MTU", "kernel", "server", "other nodes"}
    fleet.do("stop", "gate:0")  # Or it would loosen the filter.
    eventually(lambda: not fleet.sh("backend:0", "ss -Huln sport = 6081"))
    fleet.sh("backend:0", "sysctl net.ipv4.conf.all.rp_filter=1")
    strict = doctor(fleet, "backend:0", config)
    fleet.do("start", "gate:0")
    faults |= {name: strict[name] for name in ("kernel", "reverse-path filter")}
    assert "cannot set up its host" in faults.pop("server")
    assert fleet.address("control:2") in faults.pop("other nodes")
    settings = re.findall(r"; set (net[\w.]+=\d)", faults.pop("kernel"))
    assert len(settings) == 2
    fleet.sh("backend:0", "sysctl " + " ".join(settings))
    for advice in faults.values():
        fleet.sh("backend:0", re.split("[Rr]un: ", advice)[1])
    eventually(lambda: set(doctor(fleet, "backend:0", config)) == {"other nodes"})
    fleet.sh("backend:0", "ip link delete side0")
    for node, path in (("backend:0", config), ("balancer:0", config), ("control:0", shared)):
        eventually(lambda: doctor(fleet, node, path) == {})

    for step in (["add"], ["use", "--force"]):
        fleet.exec("operator", "hover", "keys", *step)
    assert set(doctor(fleet, "control:0", shared)) == {"other nodes' keys", "process"}
