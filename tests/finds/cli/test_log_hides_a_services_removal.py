"""A13, commands.md: `hover log` "shows who changed what".
Trigger: an `apply --force` removes a service and also changes one weight. In the control it changes no weight.
The line shows the backends or the rest, never both, so nothing in the log says that the service was removed.
"""

from operator_kit import CASES, Plane
from commands_kit import backend_list


@CASES
def test_the_log_shows_all_of_a_change(tmp_path, trigger):
    with Plane(tmp_path / "plane") as plane:
        plane.bootstrap()
        address, = plane.backends(1)
        plane.hover("backend", "add", address)
        plane.hover("service", "add", "media", "--ipv4", "192.0.2.11", "--ports", "443")
        (tmp_path / "all.toml").write_text("service = []\n" + backend_list({address: {"weight": 2 if trigger else 1}}))
        assert "service media: state open -> draining" in plane.hover("apply", tmp_path / "all.toml", "--force")

        line = plane.hover("log", "--limit", "1")
        assert "media" in line, f"BROKEN: the change that removed media is logged as:\n{line}"
