"""A gate of 0.6.1 makes the service's addresses its host's own, and this one does not. The host and its container have
calls open to their own backend and to another, and a client has too, as the gate is upgraded and goes back."""

import time

import pytest

from boxes_kit import add_box
from conftest import BIN, ROOT, eventually
from gate_kit import fates
from hosts import BACKENDS, IPV4, IPV6, PHONES
from known import known_issue
from releases import last_program
from site_kit import site  # noqa: F401

OTHER, HOST, _ = BACKENDS
CALLERS = {HOST: [IPV4, IPV6] * 4, "box": [IPV4] * 8, PHONES: [IPV4, IPV6] * 4}


@pytest.mark.slow
@pytest.mark.parametrize("counts_masqueraded", [False, pytest.param(True, marks=known_issue("Upgrades"))])
def test_calls_outlive_an_upgrade_and_the_way_back(site, tmp_path, counts_masqueraded):  # noqa: F811
    """`counts_masqueraded` is about the container's calls that this release has opened on its own host."""
    path, older = site.environment["PATH"], last_program(tmp_path)

    def call():
        time.sleep(1)
        return [each for caller, addresses in CALLERS.items() for each in site.calls(caller, addresses)]

    def restart_gate(program, meanwhile="true"):
        site.environment["PATH"] = f"{program.parent}:{path}"
        site.sh(HOST, """pid=$(cat /run/gate.pid); kill $pid; rm /run/windhover-gate.log
            while grep -qs '^State:.[^Z]' /proc/$pid/status; do sleep 0.05; done""")
        site.launch(HOST, "gate")
        site.sh(HOST, meanwhile)
        eventually(lambda: "is up" in site.sh(HOST, "cat /run/windhover-gate.log", check=False), 60)

    site.environment["PATH"] = f"{older.parent}:{path}"
    add_box(site, HOST)
    site.start()
    for host in OTHER, HOST:
        site.start_gate(host)
    site.operate(f"backend add {OTHER} --wait")
    calls = call()
    site.operate(f"backend add {HOST} --wait")
    calls += call()

    restart_gate(BIN / "hover")
    newer = call()
    assert fates(newer) == {"works": len(newer)}
    calls += [each for each in newer
              if counts_masqueraded or (each.backend, each.connection.getsockname()[0]) != (HOST, "172.17.0.2")]
    assert fates(calls) == {"works": len(calls)}
    assert IPV4 not in site.sh(HOST, "ip route show table local") and "fwmark" not in site.sh(HOST, "ip rule")

    restart_gate(older, f"sh {ROOT}/packaging/upgrade/going_back.sh")
    calls += call()
    assert "suppress_prefixlength" not in site.sh(HOST, "ip rule; ip -6 rule")
    assert ({each.backend for each in calls}, fates(calls)) == ({OTHER, HOST}, {"works": len(calls)})
