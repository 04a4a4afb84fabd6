"""I2. `hover balancer --threads` takes up to 256, and each thread opens about 25 sockets. The unit set no limit on
open files, so systemd gave it a soft one of 1,024, and with 48 threads it could not start.
The test sets the limits as systemd would. The control has 16 threads."""

import re

import routed_kit
from conftest import ROOT, eventually
from routed_kit import TRIGGER

fleet = routed_kit.fleet


def units_limit():
    units = "".join((ROOT / "packaging/systemd" / name).read_text()
                    for name in ("common.conf", "windhover-balancer.service.in"))
    return (re.findall(r"^LimitNOFILE=(\d+)", units, re.M) or [1024])[-1]


@TRIGGER
def test_a_balancer_starts_with_many_threads(fleet, trigger):
    [host] = fleet.start(backends=1).balancers
    fleet.stop(host, "balancer")
    fleet.spawn(host, f"prlimit --nofile={units_limit()}: hover balancer --address {host} --state-dir /run/state "
                      f"--threads {48 if trigger else 16}", "second")
    outcome = eventually(lambda: re.search("is ready|^hover: .*", fleet.read(f"/mnt/{host}/second.log"), re.M))[0]
    assert outcome == "is ready", f"BROKEN: {outcome}"
