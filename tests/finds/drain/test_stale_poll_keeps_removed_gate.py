"""B9, D6 and P4. A balancer is cut off from the controllers and its peers, and reaches every gate. A backend whose gate
is down is removed by force, and the gate then returns. It reaches a quorum, but asks it nothing, since that balancer
still polls it. So the removed backend keeps its phones, and takes new ones, for as long as the cut lasts."""

import time

from record_kit import TRIGGER, small_fleet, wait_for_all  # noqa: F401


@TRIGGER
def test_a_removed_gate_that_reaches_a_quorum_closes_and_takes_no_more(small_fleet, trigger):  # noqa: F811
    wire = small_fleet
    wire.activate(0)
    phones = [call.connection for call in wire.mixed_calls(5)]
    wire.activate(0, 1, 2)
    if trigger:
        wire.lab.do("partition", "balancer:0", "from=control:0-2,balancer:1-2", "for_s=60")
    wire.lab.do("kill", "gate:0")
    removal = wire.lab.exec("operator", "hover", "backend", "remove", "10.128.0.1", "--force", check=False)
    blames_the_cut = "the change stands" in removal.stderr and f" {wire.lab.address('balancer:0')} " in removal.stderr
    assert removal.returncode == 0 or (trigger and blames_the_cut), removal.stderr
    time.sleep(1)
    wire.lab.do("start", "gate:0")
    kept = len(wait_for_all(phones, 20))
    taken = sum(call.backend == "backend:0" for call in wire.calls(100))
    assert (kept, taken) == (0, 0), \
        f"BROKEN: 20 s on, the removed backend holds {kept} of {len(phones)} phones, and takes {taken} of 100 new ones"
