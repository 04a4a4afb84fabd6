"""K6. A fleet has gone back to 0.3.0, and gained a port in fleet.toml. Trigger: at the next upgrade each controller is
killed after it has read the file, and before there is a quorum to tell."""

from conftest import eventually
from control_plane import HOVER
from operator_kit import CASES, Plane, old_program, within


@CASES
def test_what_the_file_has_gained_outlasts_a_crash(tmp_path, trigger):
    with Plane(tmp_path) as plane:
        plane.bootstrap()
        plane.change("add", plane.backends(3))
        config = tmp_path / "fleet.toml"
        config.write_text(config.read_text().replace("[5222]", "[5222, 8883]"))
        plane.copy("fleet.toml")
        plane.restart_on(old_program(tmp_path))
        seal, mark = (plane.disk(0) / "etcd" / name for name in ("seal", "mark"))
        eventually(lambda: not mark.exists() or seal.stat().st_mtime - mark.stat().st_mtime > 2)  # The visit shows.

        plane.stop(0, 1, 2)
        plane.program = HOVER
        for node in range(3) if trigger else []:
            plane.start(node)
            eventually(lambda: plane.ask(node, "/v1/status")[0])
            plane.kill(node)
        plane.start(0, 1, 2)

        def ports():
            return plane.read("/v1/settings")["settings"]["ports"]

        assert within(30, lambda: ports() == [5222, 8883]), f"BROKEN: 0.3.0 served 5222 and 8883; now it is {ports()}"
