"""K4, B13, P7. One of two listed balancers is out of service. Trigger: the controllers lose power, and keep their
disks. The keys are then rotated by the manual, with a reload after each step. The set is never signed afresh, so once
the old key is retired, the balancer that is in service cannot restart: it refuses its own copy and the controllers'."""

from conftest import eventually
from operator_kit import CASES, Plane, within


def start_balancer(plane):
    plane.launch("balancer0", "balancer", plane.balancers[0], "--threads", "1", "--interface", "none")


@CASES
def test_a_balancer_restarts_after_a_power_cut_and_a_rotation(tmp_path, trigger):
    with Plane(tmp_path, balancers=2) as plane:
        plane.bootstrap()
        start_balancer(plane)
        counter = plane.change("add", plane.backends(3))["version"]["counter"]
        eventually(lambda: plane.counter_of_balancer() == counter)
        if trigger:
            plane.kill(0, 1, 2)
            for node in range(3):
                plane.change_disk(node, "rebooted")
            plane.start(0, 1, 2)
            plane.wait_for_voters()

        for step in "add", "use", "retire":
            plane.hover("keys", step)
            plane.copy("keys/node.toml", "keys/signing.toml")
            plane.reload()
        plane.stop("balancer0")
        start_balancer(plane)

        assert within(15, lambda: plane.counter_of_balancer() >= counter), (
            f"BROKEN: it has no set after 15 s: {(tmp_path / 'balancer0.log').read_text()[-600:]}")
