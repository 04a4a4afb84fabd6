"""P3. One controller's etcd exits at every start. Trigger: another program has its port. The controller kept founding
new clusters, and each paused the other two."""

import control_plane
from conftest import eventually
from control_kit import takes_a_change
from test_control_faults import take_port

plane = control_plane.founded


def test_it_founds_nothing_until_its_etcd_runs(plane):
    def foundings():
        return (plane.folder / "0.log").read_text().count("first members")

    eventually((plane.disk(2) / "etcd/seal").exists)
    plane.kill(2)
    before = foundings()
    with eventually(lambda: take_port(plane.addresses[2], 2380)):
        plane.start(2)
        eventually(lambda: (plane.folder / "2.log").read_text().count("exited with status") >= 3, 60)
        assert foundings() == before, "BROKEN: the others were made to found a new cluster"
    assert takes_a_change(plane, 30, nodes=(2,))
