"""P2, A4, api.md: "send `Hover-Patience-Ms` with the time that you will still wait". Trigger: the client's connection
has been idle for longer than that. A healthy control plane refuses the change at once."""

import json
import time

from control_plane import backend, founded  # noqa: F401
from known import known_issue
from operator_kit import CASES

pytestmark = known_issue("Commands and upgrades")


@CASES
def test_a_change_with_patience_is_taken_on_a_connection_that_was_idle(founded, trigger):  # noqa: F811
    link = founded.connect(0)
    assert founded.ask(0, "/v1/status", connection=link)[0] == 200
    time.sleep(6 if trigger else 0)
    link.request("POST", "/v1/changes", json.dumps({"op": "add", "backends": [backend(0)]}),
                 {"Authorization": f"Bearer {founded.token}", "Hover-Patience-Ms": "5000"})
    response = link.getresponse()
    assert response.status == 200, f"BROKEN: {response.status} {response.read()}"
