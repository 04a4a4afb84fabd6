"""K4, S1. Trigger: during `hover keys use`, one controller restarts when it has the step's node.toml and not yet its
signing.toml. It starts on that pair, and from then on refuses every reload of the right files. So it keeps the keys
that are then retired, and a token that is revoked still writes through it."""

from conftest import eventually
from operator_kit import CASES, Plane

NODE, SIGNING = "keys/node.toml", "keys/signing.toml"


@CASES
def test_a_controller_takes_the_right_files_after_a_restart_between_them(tmp_path, trigger):
    with Plane(tmp_path) as plane:
        plane.hover("token", "add", "leaver", "--role", "write")
        token = plane.secret("leaver")
        plane.copy("keys/tokens.toml")
        plane.bootstrap()
        plane.hover("keys", "add")
        plane.copy(NODE, SIGNING)
        plane.reload()

        plane.hover("keys", "use")
        plane.copy(NODE)
        if trigger:
            plane.stop(0)
            plane.start(0)
            eventually(lambda: plane.processes[0].poll() is not None or plane.metrics(plane.addresses[0]))
        plane.copy(SIGNING)
        if plane.processes[0].poll() is not None:  # To refuse the pair is right too.
            plane.start(0)
        plane.wait_for_voters()
        plane.reload()
        plane.hover("keys", "retire")
        plane.hover("token", "revoke", "leaver")
        plane.copy(NODE, SIGNING, "keys/tokens.toml")
        plane.reload()

        keys = [{line for line in plane.metrics(one).splitlines() if "key_info{" in line} for one in plane.addresses]
        status, _ = plane.ask(0, "/v1/changes", {"op": "add", "backends": plane.backends(1)}, token=token)
        assert (status, keys[0]) == (401, keys[1]), f"BROKEN: the revoked token got {status}; odd: {keys[0] - keys[1]}"
