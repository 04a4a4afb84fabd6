"""K1, N15. A 0.6.0 fleet has a full log, and is backed up to the same file each night. Trigger: some of the log's
entries are refusals. After the upgrade those are kept apart, so the log no longer looks full. `hover backup` takes the
entries that have aged out for lost changes, and saves nothing. In the control no request was refused."""

import uuid
from concurrent.futures import ThreadPoolExecutor

from control_plane import HOVER
from operator_kit import CASES, Plane
from releases import last_program


def ask_many(plane, count, backend, status):
    def ask(share):
        link = plane.connect(0)
        for number in range(share, count, 20):
            body = {"op": "weight", "backends": [backend], "weight": 1 + number % 2, "request_id": uuid.uuid4().hex}
            answer = plane.ask(0, "/v1/changes", body, connection=link)
            assert answer[0] == status, answer

    with ThreadPoolExecutor(20) as pool:
        list(pool.map(ask, range(20)))


@CASES
def test_the_nightly_backup_goes_on_after_the_upgrade(tmp_path, trigger):
    with Plane(tmp_path) as plane:
        plane.program = old = last_program(tmp_path, "0.6.0")
        plane.bootstrap()
        member, stranger = plane.backends(2)
        plane.change("add", [member])
        ask_many(plane, 9_500, member, 200)
        ask_many(plane, 500, *((stranger, 404) if trigger else (member, 200)))
        assert plane.cli("backup", tmp_path / "nightly", program=old).returncode == 0
        ask_many(plane, 100, member, 200)

        plane.restart_on(old)  # So that each writes its copy anew, as it does from time to time.
        plane.restart_on(HOVER)
        done = plane.cli("backup", tmp_path / "nightly")
        assert done.returncode == 0, f"BROKEN: {done.stderr}"
