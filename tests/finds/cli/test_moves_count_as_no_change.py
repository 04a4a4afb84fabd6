"""A1 and A5, api.md: "`count` is the number of backends that changed, and `changed` lists them. The list is empty if
the set was already as you asked." The changelog tells scripts to read `count` to see whether anything changed.
Trigger: the file gives five backends another pool, zone and cap. In the control it gives them another weight.
The answer has `count` 0 and no `changed`, and the dry run says "1 would change".
"""

import json

from operator_kit import CASES, Plane
from commands_kit import backend_list


@CASES
def test_the_answer_counts_every_backend_that_changed(tmp_path, trigger):
    with Plane(tmp_path / "plane") as plane:
        plane.bootstrap()
        addresses = plane.backends(12)
        plane.change("add", addresses)
        keys = {"pool": "media", "zone": "west", "max_connections": 10} if trigger else {"weight": 2}
        file = tmp_path / "backends.toml"
        file.write_text(backend_list({one: keys if one in addresses[:5] else {} for one in addresses}))

        rehearsal = plane.cli("apply", file, "--dry-run").stdout
        before = plane.members()
        answer = json.loads(plane.cli("apply", file, "--json").stdout)
        after = plane.members()
        assert sum(any(before[one][key] != after[one][key] for key in keys) for one in addresses) == 5
        assert answer["count"] == 5 and "5 would change" in rehearsal, (
            f"BROKEN: five backends changed. The answer has count {answer['count']} and changed {answer['changed']}, "
            f"and the dry run said:\n{rehearsal}")
