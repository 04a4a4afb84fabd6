"""D6, D7, A15. A backend's disk is full, so its gate cannot write its drain down and never confirms it. `remove --wait`
then neither returns nor fails, though the gate is empty and the deadline has passed. `hover status` calls the backend
up, and nothing but the gate's own log names the disk.
"""

from gate_kit import TRIGGER, fleet  # noqa: F401

TIMED_OUT = 124


@TRIGGER
def test_a_wait_for_a_backend_with_a_full_disk_ends(fleet, trigger):  # noqa: F811
    site = fleet(balancers=1, backends=2)
    folder = site.own_disk("mount -t tmpfs -o size=1m disk")
    if trigger:
        assert "No space" in site.lab.exec("backend:0", "cp", "/dev/zero", folder, check=False).stderr
    remove = "hover", "backend", "remove", site.lab.address("backend:0"), "--deadline-s", "1", "--wait"
    done = site.lab.exec("operator", "timeout", "25", *remove, check=False)
    listed = site.lab.exec("operator", "hover", "backend", "list").stdout
    assert done.returncode != TIMED_OUT, f"BROKEN: 24 s past the deadline: {done.stderr.splitlines()[-1]}\n{listed}"
