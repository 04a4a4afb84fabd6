"""P3. Two controllers are replaced at new addresses, one after the other, by the manual. Trigger: the third then boots
from a disk that was saved before that. It takes the two that are long gone for leavers, and waits for them, although
the other two have a quorum and every change. In the control it boots from an empty disk."""

import re

from plane_kit import CASES, fleet, within


def list_controllers(plane, *nodes):
    config = plane.folder / "fleet.toml"
    addresses = [plane.addresses[node] for node in nodes]
    config.write_text(re.sub(r"(?m)^controllers = .*", f"controllers = {addresses}", config.read_text()))
    plane.hover("keys", "certificate")
    plane.copy("fleet.toml", "keys/controller.crt", "keys/controller.key")
    plane.nodes = nodes


@CASES
def test_a_controller_with_an_old_disk_rejoins(tmp_path, trigger):
    with fleet(tmp_path) as plane:
        plane.addresses += [f"{plane.network}.4", f"{plane.network}.5"]
        plane.must("backend", "add", *plane.backends(1))
        plane.stop(0)
        plane.save_disk(0)
        plane.start(0)
        assert within(20, plane.is_ready)
        for gone, stays, new in (1, 2, 3), (2, 3, 4):
            plane.kill(gone)
            list_controllers(plane, 0, stays, new)
            for node in 0, stays:
                plane.stop(node)
                plane.start(node)
                assert within(20, lambda: plane.is_ready(node))
            plane.start(new)
            assert within(20, plane.is_ready)

        plane.power_off(0)
        plane.change_disk(0, "old" if trigger else "empty")
        plane.start(0)
        said = lambda: [plane.ask(node, "/v1/status")[1].get("changes_wait") for node in plane.nodes]  # noqa: E731
        assert within(15, plane.is_ready), f"BROKEN: all three run, and are not all ready after 15 s: {said()}"
