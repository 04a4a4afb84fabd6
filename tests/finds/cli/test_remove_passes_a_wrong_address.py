"""D7, A3, api.md: 404 is for "an unknown path or backend". Trigger: `remove --wait` is given an address that was never
in the set. It exits 0 with "Connections left: 0", which is deploy.md's sign to take the gate away. The control drains.
"""

from operator_kit import CASES, Plane


@CASES
def test_an_address_that_was_never_a_backend_is_refused(tmp_path, trigger):
    with Plane(tmp_path) as plane:
        plane.bootstrap()
        *members, mistyped = plane.backends(4)
        plane.change("add", members)
        done = plane.cli("backend", "remove" if trigger else "drain", mistyped, "--wait")
        assert done.returncode == 1, f"BROKEN: {done.stdout}{done.stderr}"
