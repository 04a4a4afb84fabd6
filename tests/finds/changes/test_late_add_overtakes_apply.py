"""N41. A request is held up, and its sender applies a list that leaves out what it would add. An `apply` names every
backend's membership, so the late request must get 412. Trigger: the backend or service is not in the set when the
list is applied. The late request gets 200 and undoes the list. In the control it is in the set then. No fault."""

import time

import pytest
from plane_kit import CASES, fleet


@CASES
@pytest.mark.parametrize("what", ["backend", "service"])
def test_a_request_from_before_a_list_is_refused(tmp_path, what, trigger):
    with fleet(tmp_path) as plane:
        kept, extra = plane.backends(2)
        late = {"backend": {"op": "add", "backends": [extra]},
                "service": {"op": "add_service", "service": "media", "ipv4": "192.0.2.11", "ports": [443]}}[what]
        plane.post({"op": "add", "backends": [kept]})
        if not trigger:
            plane.post(late)

        date = plane.read("/v1/status")["date"]
        plane.post({"op": "apply", "backends": [kept], "force": True,
                    "services": [{"name": "default", "ipv4": "192.0.2.1", "ports": [5222]}]})
        status, answer = plane.ask(0, "/v1/changes", {**late, "as_of": date, "request_id": "late"})
        assert status == 412, f"BROKEN: a request from before the list got {status}: {answer}"


@CASES
def test_a_long_block_from_before_a_short_one_is_refused(tmp_path, trigger):
    """Trigger: the later, shorter block has expired by the time that the earlier request arrives."""
    with fleet(tmp_path) as plane:
        block = {"op": "block", "prefixes": ["198.51.100.0/24"]}
        date = plane.read("/v1/status")["date"]
        plane.post({**block, "for_s": 1 if trigger else 60})
        time.sleep(2.5)
        status, answer = plane.ask(0, "/v1/changes", {**block, "for_s": 86400, "as_of": date})
        assert status == 412, f"BROKEN: a request from before the last block of its prefix got {status}: {answer}"
