"""P3, P1, K2. The log keeps 10,000 descriptions of changes, with no bound on their bytes, and a recovery must fit the
whole store in one request of 64 MiB to etcd. Trigger: accepted changes of services have taken the log past that. One
controller then reboots. It fences the two that were serving, and changes do not start again. `hover backup` still
succeeds, but `hover restore` refuses its file. The control makes a tenth as many changes.

Long names and splits by port get there quickly. So did 3,900 lists of 20 services with one port and 8 pools."""

import time

import pytest
from plane_kit import CASES, fleet, within
PORTS = list(range(1000, 1016))


def change_services(plane, times):
    services = []
    for number in range(20):
        pools = [f"service-{number}-pool-{pool}-".ljust(60, "x") for pool in range(8)]
        service = {"name": f"service-{number}", "ipv4": f"192.0.2.{10 + number}"}
        plane.post({"op": "add_service", "service": service["name"], "ipv4": service["ipv4"], "ports": PORTS,
                    "split": dict(zip(pools, [30] + 7 * [10]))})
        plane.post({"op": "split", "service": service["name"], "ports": PORTS[:1],
                    "split": dict(zip(pools, 7 * [10] + [30]))})
        services.append(service)
    for turn in range(times):
        listed = [{**service, "ports": PORTS[:15 + turn % 2]} for service in services]
        plane.post({"op": "apply", "backends": plane.backends(1), "services": listed})


@CASES
@pytest.mark.parametrize("then", ["reboot", "restore"])
def test_a_long_log_can_be_recovered(tmp_path, then, trigger):
    with fleet(tmp_path) as plane:
        plane.must("backend", "add", *plane.backends(1))
        change_services(plane, 220 if trigger else 22)
        takes_a_change = lambda: plane.cli("backend", "weight", *plane.backends(1), 2).returncode == 0  # noqa: E731
        assert within(10, takes_a_change), "changes stopped before the fault"

        if then == "restore":
            saved = plane.must("backup", tmp_path / "backup")
            restored = plane.cli("restore", tmp_path / "backup")
            (tmp_path / "backup").unlink()
            assert restored.returncode == 0, f"BROKEN: {saved.strip()} But then: {restored.stderr}"
        else:
            plane.power_off(2)
            assert within(10, takes_a_change), "two controllers took no change"
            plane.start(2)
            time.sleep(5)
            assert within(45, takes_a_change), "BROKEN: all three run on sound disks, and took no change in 45 s"
