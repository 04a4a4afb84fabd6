"""Small copies of the scenarios in lab/scenarios keep every promise.

Each scenario runs once, in one combination of stamps and engine. With HOVER_EVERY_VARIANT=1 each runs in all of them.
"""

import os
import tomllib

import pytest
from conftest import SCENARIOS
from known import known_issue

# These are about size or take minutes, and a small copy would show nothing that the others do not.
FULL_SIZE_ONLY = {"flood-aftermath", "kestrel-eighth", "kestrel-peak", "long-silence", "million", "storm",
                  "eighth-under-attack", "soak", "one-way-cut-at-load"}
NAMES = sorted({path.stem for path in SCENARIOS.glob("*.toml")} - FULL_SIZE_ONLY - {"overload"})
VARIANTS = [(stamps, engine) for engine in ("udp", "xdp") for stamps in ("on", "off")]
# Those that are not named here run with stamps, in XDP.
NAMES_BY_VARIANT = {
    ("on", "udp"): "backend-faults change-storm drain-deadlines graceful-patch nat-reuse stamped-deploy",
    ("off", "udp"): "balancer-blackout control-amnesia everything-at-once host-loss one-drain syn-flood",
    ("off", "xdp"): "balancer-pauses deploy-skew gate-restarts lossy-full-size small-fleet-flood"}
VARIANT_OF = {name: variant for variant, names in NAMES_BY_VARIANT.items() for name in names.split()}
EVERY_VARIANT = bool(os.environ.get("HOVER_EVERY_VARIANT"))
CONNECTIONS = 3000
# The first two start 100 gates or more, which takes every core for seconds. The third's waits leave no room for that.
# The last restarts 28 gates at once, and the kernel takes most of a second to verify the programs of each.
MARKS = {"change-storm": [pytest.mark.alone, pytest.mark.holds_network_lock], "deploy-skew": [pytest.mark.alone],
         "lossy-full-size": [pytest.mark.alone], "gate-restarts": [pytest.mark.alone]}
QUICK = {"backend-faults", "balancer-loss", "balancer-pauses", "drain-deadlines", "floods", "host-loss"}


def cases():
    for name in NAMES:
        marks = [pytest.mark.quick] if name in QUICK else MARKS.get(name, [])
        for variant in VARIANTS if EVERY_VARIANT else [VARIANT_OF.get(name, ("on", "xdp"))]:
            yield pytest.param(name, *variant, marks=marks)


def run_scaled(run_scenario, text, *flags):
    return run_scenario(text, "--scale", CONNECTIONS / tomllib.loads(text)["traffic"]["connections"], *flags)


def scenario(name):
    return (SCENARIOS / f"{name}.toml").read_text()


def run_small(run_scenario, text, *flags):
    """Asserts that every promise held, under the load that was asked for."""
    report = run_scaled(run_scenario, text, *flags)
    assert report["ok"] and report["exit_code"] == 0, report["output"]
    assert report["connections"] >= CONNECTIONS * 0.95
    tcp_share = 1 - tomllib.loads(text)["traffic"].get("quic_share", 0)
    assert report["added_wait_ms"]["messages"] > CONNECTIONS * tcp_share
    return report


@pytest.mark.parametrize("name, stamps, engine", cases())
def test_every_promise_holds(run_scenario, name, stamps, engine):
    if name == "change-storm" and len(os.sched_getaffinity(0)) < 8:
        pytest.skip("it restarts 45 hosts a second, which --scale does not lessen")
    run_small(run_scenario, scenario(name), "--stamps", stamps, "--engine", engine)


@pytest.mark.alone
@known_issue("Floods", at='"ok"|"fresh_over_1_s"')
def test_an_overload_breaks_nothing_and_ends_with_its_cause(run_scenario):
    """With XDP and stamps alone: otherwise every packet needs the starved process, which cannot carry them all."""
    waits = run_small(run_scenario, scenario("overload"))["waits_by_second"]
    calm = slice(35, None)
    assert sum(waits["fresh_over_1_s"][calm]) < sum(waits["fresh"][calm]) / 100, waits


@pytest.mark.alone
@pytest.mark.parametrize("stamps, engine", VARIANTS if EVERY_VARIANT else [("on", "udp"), ("on", "xdp")])
def test_a_fleet_that_cannot_carry_its_packets_only_makes_phones_wait(run_scenario, stamps, engine):
    report = run_scaled(run_scenario, scenario("overload"), "--stamps", stamps, "--engine", engine)
    assert report["connections"] >= CONNECTIONS * 0.95, report["output"]
    assert set(report.get("broken_by_cause", {})) <= {"waited_over_10_s"}, report["output"]
    assert report["strays"] == report["new_on_draining"] == report["lost_changes"] == 0, report["output"]


@pytest.mark.alone
@known_issue("Floods", at='"ok"')
def test_a_starved_fleet_without_xdp_keeps_no_phone_waiting_long(run_scenario):
    run_small(run_scenario, scenario("overload"), "--engine", "udp")


def test_balancers_that_wake_too_soon_to_catch_up_first_break_no_promise(run_scenario):
    """Only after 10 s does a balancer withdraw until it has caught up."""
    text = scenario("balancer-pauses")
    assert "for_s = 14" in text
    run_small(run_scenario, text.replace("for_s = 14", "for_s = 9"))


def test_stamped_connections_move_without_a_lookup(run_scenario):
    report = run_small(run_scenario, scenario("stamped-deploy"), "--stamps", "on")
    assert report["moved"] > CONNECTIONS / 2
    assert report["moved_without_lookup"] >= report["moved"] * 0.999
