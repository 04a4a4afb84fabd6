"""S1, K4: a token that `hover token revoke` has withdrawn gets 401 once the controllers have reloaded.
Trigger: several are revoked at once, as by `xargs -P`. Commands exit 0, yet their tokens stay in tokens.toml and go on
working. The control revokes them one after another.
"""

from concurrent.futures import ThreadPoolExecutor

from operator_kit import CASES, Plane


@CASES
def test_tokens_that_are_revoked_at_once_are_all_refused(tmp_path, trigger):
    with Plane(tmp_path) as plane:
        plane.bootstrap()
        names = [f"leaver{number}" for number in range(24)]
        for name in names:
            plane.hover("token", "add", name, "--role", "write")
        secrets = [plane.secret(name) for name in names]
        plane.copy("keys/tokens.toml")
        plane.reload()

        with ThreadPoolExecutor(8 if trigger else 1) as pool:
            done = list(pool.map(lambda name: plane.cli("token", "revoke", name), names))
        plane.copy("keys/tokens.toml")
        plane.reload()

        revoked = [secret for secret, one in zip(secrets, done) if one.returncode == 0]
        change = {"op": "add", "backends": plane.backends(1)}
        alive = [secret for secret in revoked if plane.ask(0, "/v1/changes", change, token=secret)[0] != 401]
        assert revoked and not alive, f"BROKEN: {len(alive)} of {len(revoked)} revoked tokens still make changes"
