"""Each fault that the lab offers really happens, and ends when it should."""

import subprocess
import sys
from collections import Counter

import pytest
from conftest import eventually

# Prints how long a datagram took to arrive, for each that does. Namespaces share the monotonic clock.
LISTEN = """
import socket, time
listener = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
listener.setsockopt(socket.SOL_SOCKET, 33, 8 << 20)  # SO_RCVBUFFORCE
listener.bind(("", 9000))
print("listening", flush=True)
while True:
    word, sent = listener.recv(100).decode().split()
    print(word, time.monotonic() - float(sent), flush=True)
"""
SEND = """
import socket, sys, time
sender = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
sender.sendto(f"{sys.argv[2]} {time.monotonic()}".encode(), (sys.argv[1], 9000))
"""
# Sends two small datagrams and a large one from each of 400 ports. Each names its size and port.
SPRAY = """
import socket, sys, time
for port in range(20000, 20400):
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
        sender.bind(("", port))
        for size in (100, 100, 1300):
            sender.sendto(f"{size}:{port} 0".ljust(size).encode(), (sys.argv[1], 9000))
"""
# Connects, and says what becomes of the connection in the three seconds after a line on its input.
HOLD = """
import os, socket
phone = socket.create_connection((os.environ["HOVER_VIP4"], int(os.environ["HOVER_PORT"])), timeout=3)
print(phone.recv(100).decode(), flush=True)
input()
try:
    print("data" if phone.recv(100) else "closed")
except OSError as error:
    print(type(error).__name__)
"""
GREET = """
import os, socket
server, held = socket.create_server(("", int(os.environ["HOVER_PORT"]))), []
while True:
    held.append(server.accept()[0])
    held[-1].send(b"hello")
"""
# Spins for three seconds on each line of its input, and prints its share of a core and its longest absence.
SPIN = """
import sys, time
for _ in sys.stdin:
    began = last = time.monotonic()
    used, longest = time.process_time(), 0
    while last < began + 3:
        now = time.monotonic()
        longest, last = max(longest, now - last), now
    print((time.process_time() - used) / (last - began), longest, flush=True)
"""


class Mailbox:
    def __init__(self, fleet, node):
        self.fleet, self.address = fleet, fleet.address(node)
        self.listener = fleet.popen(node, sys.executable, "-c", LISTEN)
        self.listener.stdout.readline()

    def post(self, sender, word):
        self.fleet.exec(sender, sys.executable, "-c", SEND, self.address, word)

    def take(self):
        word, took = self.listener.stdout.readline().split()
        return word, float(took)


def states_on(fleet, node):
    """The state letter of each process on a node, by its name."""
    script = """for p in /proc/[0-9]*; do
        [ $p/ns/net -ef /proc/self/ns/net ] && read pid name state rest < $p/stat && echo $name $state; done; true"""
    return {name.strip("()"): state for name, state in map(str.split, fleet.sh(node, script).splitlines())}


def test_a_one_way_partition_loses_only_what_the_target_sends(lab):
    fleet = lab()
    at_backend, at_balancer = Mailbox(fleet, "backend:0"), Mailbox(fleet, "balancer:0")
    fleet.do("partition", "balancer:0", "from=backend:0,router", "one_way=true", "for_s=4")
    at_backend.post("balancer:0", "lost")
    at_backend.post("balancer:1", "bystander")
    at_balancer.post("backend:0", "reverse")
    assert (at_backend.take()[0], at_balancer.take()[0]) == ("bystander", "reverse")
    eventually(lambda: len(fleet.ecmp()) == 1)
    eventually(lambda: len(fleet.ecmp()) == 2)
    at_backend.post("balancer:0", "healed")
    assert at_backend.take()[0] == "healed"


def test_a_loss_takes_its_share_of_packets_or_of_paths_or_only_large_packets(lab):
    fleet = lab()
    mailbox = Mailbox(fleet, "backend:0")

    def arrivals(sender, *keys):
        fleet.do("lose", sender, *keys)
        fleet.exec(sender, sys.executable, "-c", SPRAY, mailbox.address)
        mailbox.post("control:0", "end")
        return Counter(iter(lambda: mailbox.take()[0], "end"))

    at_random = arrivals("balancer:0", "from=backend:0", "share=0.5")
    assert 480 < at_random.total() < 720 and any(at_random[f"100:{port}"] == 1 for port in range(20000, 20400))
    by_path = arrivals("balancer:1", "from=backend:all", "share=0.25", "by_path=true")
    paths = Counter((by_path[f"100:{port}"], by_path[f"1300:{port}"]) for port in range(20000, 20400))
    assert set(paths) == {(0, 0), (2, 1)} and 60 < paths[0, 0] < 140
    assert arrivals("backend:1", "over_bytes=1200") == {f"100:{port}": 2 for port in range(20000, 20400)}
    assert arrivals("backend:2", "from=router").total() == 1200


def test_lag_delays_only_the_control_plane(lab):
    fleet = lab()
    mailbox = Mailbox(fleet, "balancer:1")
    fleet.do("lag", "balancer:1", "delay_s=3")
    mailbox.post("control:0", "late")
    mailbox.post("backend:0", "prompt")
    assert mailbox.take()[0] == "prompt"
    word, took = mailbox.take()
    assert word == "late" and took >= 3


def test_a_killed_backend_is_silent_and_a_stopped_one_hangs_up(lab, tmp_path):
    (tmp_path / "greet.py").write_text(GREET)
    fleet = lab(backends=1, serve=f"{sys.executable} {tmp_path}/greet.py")
    for action, outcome in [("kill", "TimeoutError"), ("stop", "closed")]:
        fleet.do("start", "backend:0")
        eventually(lambda: fleet.exec("phone", sys.executable, "-c", HOLD, input="", check=False).stdout)
        phone = fleet.popen("phone", sys.executable, "-c", HOLD, stdin=subprocess.PIPE)
        assert phone.stdout.readline() == "hello\n"
        fleet.do(action, "backend:0")
        assert phone.communicate("\n")[0].strip() == outcome


def test_a_gate_is_one_process_and_a_backend_the_whole_host(lab):
    fleet = lab()
    fleet.do("pause", "gate:0")
    fleet.do("pause", "backend:1", "for_s=3")
    fleet.do("kill", "gate:2")
    eventually(lambda: [states_on(fleet, "backend:1")[name] for name in ("hover", "hover-lab")] == ["T", "T"])
    assert states_on(fleet, "backend:0")["hover"] == "T" != states_on(fleet, "backend:0")["hover-lab"]
    assert "hover" not in states_on(fleet, "backend:2") and "hover-lab" in states_on(fleet, "backend:2")
    eventually(lambda: "T" not in states_on(fleet, "backend:1").values())


@pytest.mark.alone
def test_a_starved_process_gets_its_share_and_a_paused_one_none(lab):
    fleet = lab()
    fleet.do("starve", "backend:0", "cpu=0.05", "for_s=60")
    fleet.do("starve", "gate:1", "cpu=0.01", "for_s=1")
    spinner = fleet.popen("backend:0", sys.executable, "-c", SPIN, stdin=subprocess.PIPE)
    share, longest_absence_s = map(float, spinner.communicate("\n\n")[0].splitlines()[1].split())
    assert 0.025 < share < 0.075 and longest_absence_s < 1
    assert states_on(fleet, "backend:1")["hover"] != "T"
    fleet.do("pause", "gate:0")
    eventually(lambda: states_on(fleet, "backend:0")["hover"] == "T")
    assert {states_on(fleet, "backend:0")["hover"] for _ in range(10)} == {"T"}


def test_a_crash_takes_a_balancers_host_and_a_kill_leaves_its_program(lab):
    fleet = lab(hello_ms=200)
    fleet.do("kill", "balancer:0")
    assert "xdp" in fleet.sh("balancer:0", "ip link show eth0")
    fleet.do("crash", "balancer:0-1")
    assert "is down" in fleet.exec("balancer:0", "true", check=False).stderr
    eventually(lambda: not fleet.ecmp())
    fleet.do("start", "balancer:0-1")
    eventually(lambda: len(fleet.ecmp()) == 2)


@pytest.mark.parametrize("disk, survives", [("kept", True), ("empty", False), ("old", False)])
def test_a_killed_backend_keeps_its_gates_disk_unless_told_otherwise(lab, disk, survives):
    fleet = lab()
    later = f"{fleet.dir}/disks/memory/gate:0/later"
    fleet.exec("backend:0", "touch", later)
    fleet.do("kill", "backend:0", f"disk={disk}")
    fleet.do("start", "backend:0")
    assert (fleet.exec("backend:0", "test", "-e", later, check=False).returncode == 0) == survives


def test_disks_are_kept_emptied_or_rolled_back(lab):
    fleet = lab()
    disk = fleet.dir / "disks/balancer:0"
    at_time_0 = {file.name for file in disk.iterdir()}
    (disk / "later").touch()
    fleet.do("kill", "balancer:0")
    assert (disk / "later").exists()
    fleet.do("kill", "balancer:0", "disk=empty")
    assert not disk.exists()
    fleet.do("kill", "balancer:0", "disk=old")
    assert {file.name for file in disk.iterdir()} == at_time_0 != set()


def test_killing_the_leader_hits_the_leader(lab):
    fleet = lab()
    leader = fleet.hover("status")["etcd_leader"]
    fleet.do("kill", "control:leader")
    nodes = [f"control:{index}" for index in range(3)]
    assert [fleet.address(node) for node in nodes if "etcd" not in states_on(fleet, node)] == [leader]


def test_a_deploy_with_replace_moves_each_backend_to_a_new_address(lab):
    fleet = lab(backends=4, weights="1,2")
    before = {fleet.address(f"backend:{index}") for index in range(4)}
    fleet.do("deploy", "backend:all", "percent_per_min=3000", "step_s=0.5", "replace=true")

    def replaced():
        backends = fleet.hover("backend", "list")["backends"]
        fresh = [backend for backend in backends if backend["address"] not in before and backend["health"] == "up"]
        return len(fresh) == len(backends) == 4 and fresh

    assert [backend["weight"] for backend in eventually(replaced)] == [1, 2, 1, 2]
