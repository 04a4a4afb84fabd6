"""K7. A backend's replies leave by a second link, so the gate puts a guard filter there. The manual's steps for taking
a gate away must remove it, or it takes every packet from the service's addresses and loses each for want of `hover0`.
The server could then answer nobody behind the old balancer."""

import time

from conftest import ROOT, eventually
from gate_kit import TRIGGER, fleet, report  # noqa: F401

# The manual's commands run on the backend itself, whose gate the lab has stopped. They see its own devices in /sys.
PRELUDE = """mount -t sysfs sysfs /sys; BACKENDS=here
ssh() { shift; sh -c "systemctl() { :; }; $*"; }
"""


@TRIGGER
def test_a_server_answers_once_its_gate_is_taken_away(fleet, trigger):  # noqa: F811
    site = fleet()
    site.edit_config(r"^routers = .*$", "")  # Replies are plain IP, as in docs/deploy.md.
    site.second_link("phone")
    site.sh("ip route add 100.64.0.0/10 via 10.9.0.2")
    site.restart("gate", 0)
    assert all(call.works() for call in site.calls(5))
    time.sleep(1)

    service = site.services[False]
    site.sh(f"ip address add {service}/32 dev lo")
    site.lab.sh("phone", f"ip route replace {service} via 10.9.0.1 src $(ip -4 -br address show wan0 | "
                         "awk '{ sub(\"/.*\", \"\", $3); print $3 }'); ethtool -K side tx off")
    site.lab.do("stop", "gate:0")
    eventually(lambda: not site.sh("ss -Huln sport = 6081"))
    steps = (ROOT / "docs/deploy.md").read_text().split("## Take a gate away")[1].split("\n## ")[0]
    script = PRELUDE + steps.split("```sh")[-1].split("```")[0]
    site.lab.exec("backend:0", "unshare", "--mount", "sh", "-c", script, check=False)
    assert "hover0" not in site.sh("ip link")
    if not trigger:
        site.sh("tc filter del dev eth1 egress", check=False)

    left = site.sh("tc filter show dev eth1 egress")
    served = site.served_by(site.phones(10), patience_s=5).count("backend:0")
    report(served, left)
    assert served == 10, f"BROKEN: {served} of 10 phones are served with the gate gone. On eth1 is left: {left}"
