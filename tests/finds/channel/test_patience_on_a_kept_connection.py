"""P2, A4, api.md: "send `Hover-Patience-Ms` with the time that you will still wait". Trigger: the client's connection
has been idle for longer than that. That looks the same as a request that was held up, and must be refused, but
not as if there were no quorum."""

import json
import time

from control_plane import backend, founded  # noqa: F401
from operator_kit import CASES


@CASES
def test_a_change_with_patience_is_taken_on_a_connection_that_was_idle(founded, trigger):  # noqa: F811
    def add_after_idling(address, patience_ms):
        link = founded.connect(0)
        assert founded.ask(0, "/v1/status", connection=link)[0] == 200
        time.sleep(6 if trigger else 0)
        link.request("POST", "/v1/changes", json.dumps({"op": "add", "backends": [address]}),
                     {"Authorization": f"Bearer {founded.token}", "Hover-Patience-Ms": str(patience_ms)})
        response = link.getresponse()
        return response.status, response.read().decode()

    assert add_after_idling(backend(0), 6000 + 5000)[0] == 200
    status, text = add_after_idling(backend(1), 5000)
    assert status == (408 if trigger else 200), f"BROKEN: {status} {text}"
    assert not trigger or "counts from the last response" in text
    listed = {each["address"] for each in founded.ask(0, "/v1/backends")[1]["backends"]}
    assert listed == ({backend(0)} if trigger else {backend(0), backend(1)})
