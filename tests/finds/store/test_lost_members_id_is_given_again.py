"""B6. A backend is added, and the controllers lose that change. Trigger: they recover without it, and another backend
is added. If that gets the same id, the packets of the first one's phones go to its gate."""

import uuid

import pytest
from control_plane import backend, founded  # noqa: F401


@pytest.mark.parametrize("source", ["old_disks", "old_backup"])
def test_a_new_backend_gets_another_id(founded, source):  # noqa: F811
    plane = founded
    plane.change("add", [backend(0)])
    old_backup = plane.read("/v1/backup")
    plane.kill(0, 1, 2)
    for node in range(3):
        plane.save_disk(node)
    plane.start(0, 1, 2)
    plane.change("add", [backend(1)])
    lost_id, last_backup = plane.members()[backend(1)]["id"], plane.read("/v1/backup")
    plane.kill(0, 1, 2)
    for node in range(3):
        plane.change_disk(node, "old" if source == "old_disks" else "empty")
    plane.start(0, 1, 2)
    if source == "old_backup":
        plane.insist("/v1/restore", {**old_backup, "request_id": uuid.uuid4().hex})
    plane.change("add", [backend(2)])
    given = plane.members()[backend(2)]["id"]
    assert given != lost_id, "BROKEN: two backends have one id"
    plane.insist("/v1/restore", {**last_backup, "request_id": uuid.uuid4().hex})
    assert [plane.members()[backend(number)]["id"] for number in (1, 2)] == [lost_id, given]
