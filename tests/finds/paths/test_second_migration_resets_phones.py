"""K8: migrating a running service keeps its phones. A fleet went back to its old balancer by deploy.md's "Take a gate
away", and is migrated again. Trigger: a backend was drained just before its gate went, as step 3 advises. Its new gate
finds that drain long overdue, and resets the old balancer's connections before `hover backend add` calls it off.
"""

import time

import pytest

import hosts
from conftest import eventually
from hosts import BACKENDS, IPV4, IPV6, NEW_FLEET, manual
from operator_kit import MqttPhones
from test_deploy import old_way_to
site = hosts.site
OTHER_GATES_TAKE_S = 6  # Three start in a moment, but a real fleet's loop takes longer than this.


@pytest.mark.parametrize("trigger, gates_first", [(False, False), (True, False), (True, True)],
                         ids=["control", "trigger", "gates-before-add"])
def test_a_second_migration_keeps_the_old_balancers_phones(site, trigger, gates_first):
    site.follow(*NEW_FLEET)
    stamps_off, drain_each, remove_gates = manual()["Take a gate away"]
    site.type(stamps_off)
    site.type(drain_each)
    if trigger:
        site.type(f"hover backend drain {BACKENDS[0]} --wait --deadline-s 1")
    old_way_to(site, BACKENDS[:1])("add")
    site.type(remove_gates)

    phones = MqttPhones(site, IPV4, IPV6)
    assert phones.failures("talk 20") == []
    if gates_first:
        eventually(lambda: site.hover("backend list")["backends"][0]["health"] == "silent")
    else:
        site.type(manual()["Migrate a running service"][0])
    for line in manual()["Start the gates"][0].splitlines():
        site.type(line)
        if "enable --now windhover-gate" in line:
            time.sleep(OTHER_GATES_TAKE_S)
    failures = phones.failures("check")
    assert failures == [], f"BROKEN: {len(failures)} of 20 phones failed: {set(failures)}"


def test_a_gate_that_starts_under_a_drain_which_never_emptied_keeps_them_too(site):
    site.follow(*NEW_FLEET)
    stamps_off, drain_each, remove_gates = manual()["Take a gate away"]
    site.type(stamps_off)
    site.type(drain_each)
    old_way_to(site, BACKENDS[:1])("add")
    site.type(remove_gates)
    site.type(f"hover backend drain {BACKENDS[0]} --deadline-s 1 --force")

    phones = MqttPhones(site, IPV4, IPV6)
    assert phones.failures("talk 20") == []
    site.sh(BACKENDS[0], "systemctl enable --now windhover-gate")
    time.sleep(OTHER_GATES_TAKE_S)
    failures = phones.failures("check")
    assert failures == [], f"BROKEN: {len(failures)} of 20 phones failed: {set(failures)}"

    assert site.hover("backend list")["backends"][0]["held"]
    site.sh(BACKENDS[0], "systemctl restart windhover-gate")
    time.sleep(3)
    assert phones.failures("check") == [], "BROKEN: a restart of the gate let the old drain go ahead"

    site.type(f"hover backend drain {BACKENDS[0]} --deadline-s 1 --force --wait")
    assert len(phones.failures("check")) == 20, "a drain that is asked for again must end them"
