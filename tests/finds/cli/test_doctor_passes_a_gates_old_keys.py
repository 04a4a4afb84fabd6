"""A15, K4. The keys are rotated as operations.md says, and every host gets its files. Trigger: one gate, and no other
node, is never reloaded. It is cut off from the fleet, yet `hover doctor` there finds no fault.
"""

import time

import hosts
from conftest import eventually
from hosts import BACKENDS, BALANCERS, CONTROLLERS, NEW_FLEET
from operator_kit import CASES
site = hosts.site
NODES = {"controller": CONTROLLERS, "balancer": BALANCERS, "gate": BACKENDS}
MISSED = BACKENDS[-1]


@CASES
def test_doctor_fails_on_a_gate_that_runs_on_retired_keys(site, trigger):
    site.follow(*NEW_FLEET)
    for step in "add", "use --force", "retire --force":
        site.type(f"hover keys {step}")
        for role, nodes in NODES.items():
            files = "keys/node.toml keys/signing.toml" if role == "controller" else "keys/node.toml"
            for host in nodes:
                site.type(f"tar -C /etc/windhover -c {files} | ssh {host} tar -C /etc/windhover -x")
                if not (trigger and host == MISSED):
                    site.sh(host, f"systemd-tmpfiles --create windhover.conf; systemctl kill -s HUP windhover-{role}")
        time.sleep(1)

    eventually(lambda: site.hover("backend list")["backends"][-1]["health"] == ("silent" if trigger else "up"))
    if trigger:
        found = site.sh(MISSED, "hover doctor", check=False)
        assert "systemctl reload windhover-gate" in found, f"BROKEN: it is cut off, and its doctor says:\n{found}"
    else:
        eventually(lambda: "FAULT" not in site.sh(MISSED, "hover doctor", check=False))
