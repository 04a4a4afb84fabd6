"""K6: an upgrade resets nothing. A fleet on 0.3.0 is given another address and a longer deadline by fleet.toml, and is
upgraded. Trigger: its controllers have been on this release once before. That visit's settings are still in the set,
and come back into force.
"""

from control_plane import HOVER
from known import known_issue
from operator_kit import CASES, Plane, old_program, within

pytestmark = known_issue("Commands and upgrades")


@CASES
def test_an_upgrade_keeps_the_address_and_deadline_of_the_old_fleet(tmp_path, trigger):
    old = old_program(tmp_path)
    with Plane(tmp_path) as plane:
        plane.program = old
        plane.bootstrap()
        plane.change("add", plane.backends(3))
        if trigger:
            plane.restart_on(HOVER)
            assert within(20, lambda: plane.read("/v1/settings")["settings"])
            plane.restart_on(old)

        config = tmp_path / "fleet.toml"
        config.write_text(config.read_text().replace("192.0.2.1", "192.0.2.77").replace("_s = 600", "_s = 3600"))
        plane.copy("fleet.toml")
        plane.restart_on(old)
        plane.restart_on(HOVER)

        def in_force():
            settings = plane.read("/v1/settings")["settings"] or {}
            return settings.get("ipv4"), settings.get("drain_deadline_s")

        assert within(10, lambda: in_force() == ("192.0.2.77", 3600)), f"BROKEN: the upgrade brought back {in_force()}"
