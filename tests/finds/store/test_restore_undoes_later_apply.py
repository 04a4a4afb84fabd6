"""N17, K2, A9, B11. Every disk is lost, and the operator applies the current list before restoring the last backup.
The manual allows that order, and says that the latest request wins. Trigger: the list is applied first. It dates only
what the new store knows of, so the older backup brings back the cap, zone and pool that the list cleared, and the
backend, service and port that it left out. In the control the backup is restored first. All clocks are right."""

import time

from plane_kit import CASES, fleet, within
OLD = """
[[service]]
name = "media"
ipv4 = "192.0.2.11"
ports = [443, 8443]
pool = "media"

[[service]]
name = "legacy"
ipv4 = "192.0.2.12"
ports = [80]
pool = "legacy"

[[backend]]
address = "{0}"
zone = "west"
max_connections = 10

[[backend]]
address = "{1}"
pool = "media"

[[backend]]
address = "{2}"
pool = "media"

[[backend]]
address = "{3}"
pool = "legacy"
"""

NEW = """
[[service]]
name = "media"
ipv4 = "192.0.2.11"
ports = [443]
pool = "media"

[[backend]]
address = "{0}"

[[backend]]
address = "{1}"

[[backend]]
address = "{2}"
pool = "media"
"""


def in_service(plane):
    backends = {address: (one["pool"], one["zone"], one["max_connections"])
                for address, one in plane.members().items() if one["state"] == "active"}
    ports = [(service["name"], one["port"]) for service in plane.read("/v1/services")["services"]
             for one in service["listeners"] if one["open"]]
    return backends, sorted(ports)


@CASES
def test_the_latest_list_wins(tmp_path, trigger):
    with fleet(tmp_path, start_balancers=False) as plane:
        hosts = plane.backends(4)
        (tmp_path / "old.toml").write_text(OLD.format(*hosts))
        (tmp_path / "new.toml").write_text(NEW.format(*hosts))
        plane.must("apply", tmp_path / "old.toml")
        plane.must("backup", tmp_path / "backup")
        plane.lose_disks(0, 1, 2)
        plane.start(0, 1, 2, bootstrap=True)
        assert within(30, plane.is_ready)

        if not trigger:
            plane.must("restore", tmp_path / "backup")
        plane.must("apply", tmp_path / "new.toml", "--force")
        if trigger:
            plane.must("restore", tmp_path / "backup")
        time.sleep(1)

        wanted = ({hosts[0]: ("default", None, None), hosts[1]: ("default", None, None),
                   hosts[2]: ("media", None, None)},
                  [("default", 5222), ("media", 443)])
        found = in_service(plane)
        assert found == wanted, f"BROKEN: an older backup overruled an acknowledged apply: {found}"
