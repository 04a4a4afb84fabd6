"""N30 and S1, services.md: a `--service` token changes only that service's backends and split. Anything else gets 403.
Trigger: the controllers run 0.6.0, and `hover upgrade finish` has not been run yet.
Format 1's rules never look at the token's service, so it may force out any backend and replace the fleet's address.
"""

from conftest import eventually
from control_plane import HOVER
from known import known_issue
from operator_kit import CASES, Plane
from releases import last_program

pytestmark = known_issue("Trust", at="BROKEN")


@CASES
def test_a_services_token_cannot_change_the_rest_of_the_fleet(tmp_path, trigger):
    with Plane(tmp_path / "plane") as plane:
        plane.program = last_program(tmp_path)
        plane.bootstrap()
        addresses = plane.backends(3)
        plane.change("add", addresses)
        plane.restart_on(HOVER)
        if not trigger:
            finish = ("upgrade", "finish", "--force", "--backup", tmp_path / "backup")
            eventually(lambda: plane.cli(*finish).returncode == 0, 60)
            plane.wait_for_voters()
        plane.hover("token", "add", "media-deploys", "--role", "write", "--service", "media")
        plane.copy("keys/tokens.toml")
        plane.reload(0, 1, 2)

        def status_of(change):
            return eventually(lambda: (status := plane.ask(0, "/v1/changes", change, plane.secret("media-deploys"))[0])
                              not in (0, 503) and status)
        statuses = [status_of({"op": "remove", "backends": addresses, "force": True}),
                    status_of({"op": "settings", "ipv4": "192.0.2.99", "force": True}),
                    status_of({"op": "stamps", "enabled": False})]
        assert statuses == [403] * 3, (
            f"BROKEN: media's token got {statuses}. The default service now has {len(plane.members())} of 3 backends, "
            f"at {plane.read('/v1/settings')['settings']['ipv4']}")
