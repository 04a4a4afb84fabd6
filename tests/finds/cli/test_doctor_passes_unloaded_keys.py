"""A15, K4. The keys are rotated as operations.md says, and every host gets its files. Trigger: one gate and one
controller are never reloaded. They are cut off from the fleet, yet `hover doctor` on each finds no fault, and says that
the other nodes' keys fit its own.
"""

import time

import hosts
from conftest import eventually
from hosts import BACKENDS, BALANCERS, CONTROLLERS, NEW_FLEET
from operator_kit import CASES
site = hosts.site

NODES = {"controller": CONTROLLERS, "balancer": BALANCERS, "gate": BACKENDS}
MISSED = CONTROLLERS[-1], BACKENDS[-1]


@CASES
def test_doctor_fails_on_a_node_that_runs_on_retired_keys(site, trigger):
    site.follow(*NEW_FLEET)
    for step in "add", "use --force", "retire --force":
        site.type(f"hover keys {step}")
        for role, nodes in NODES.items():
            files = "keys/node.toml keys/signing.toml" if role == "controller" else "keys/node.toml"
            for host in nodes:
                site.type(f"tar -C /etc/windhover -c {files} | ssh {host} tar -C /etc/windhover -x")
                if not (trigger and host in MISSED):
                    site.sh(host, f"systemd-tmpfiles --create windhover.conf; systemctl kill -s HUP windhover-{role}")
        time.sleep(1)

    def health():
        return site.hover("backend list")["backends"][-1]["health"]

    eventually(lambda: health() == ("silent" if trigger else "up"))
    for host in MISSED:
        if trigger:
            found = site.sh(host, "hover doctor", check=False)
            assert "FAULT" in found, f"BROKEN: {host} is cut off, and its doctor says:\n{found}"
        else:
            eventually(lambda: "FAULT" not in site.sh(host, "hover doctor", check=False))
