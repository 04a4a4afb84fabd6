"""B14, N4. A port is split from one pool to another, and the old pool's hosts are then switched off. New SYNs are still
offered to the old gates, and their repeats were held back once those were silent. So clients that the table gives to a
live backend waited 7 s. In the control the old hosts stay on.

With a crash, the clients that were dialling that backend waited as long."""

import time

from pools_kit import TRIGGER, backend, fleet_of, outcomes, results

CLASSIC_BACKOFF = "sysctl -e net.ipv4.tcp_syn_linear_timeouts=0"  # SYNs repeat after 1, 3 and 7 s.


def longest_wait(clients):
    calls = results(clients)
    assert set(outcomes(calls)) == {"sent"}, outcomes(calls)
    print([sum(round(seconds) == whole for _, seconds, _ in calls) for whole in range(8)], "took 0, 1, 2... s")
    return max(seconds for _, seconds, _ in calls)


@TRIGGER
def test_new_clients_do_not_wait_for_the_pool_that_a_port_has_left(tmp_path, trigger):
    with fleet_of(tmp_path, backends=4) as fleet:
        fleet.sh("phone", CLASSIC_BACKOFF)
        fleet.hover("backend", "add", backend(2), backend(3), "--pool", "green")
        fleet.hover("service", "split", "default", "default=100", "green=0")
        # The old gates answer SYNs of every port that the phones will use, so each later SYN is offered to them.
        fleet.sh("phone", "sysctl net.ipv4.ip_local_port_range='40000 40999' net.ipv4.tcp_max_tw_buckets=0")
        fleet.calls(count=3000, rate=600)
        clients = fleet.start_calls(count=800, rate=200, patience_s=14, manner="check")
        time.sleep(1)
        fleet.hover("service", "split", "default", "green=100")
        time.sleep(0.5)
        if trigger:
            fleet.do("kill", "backend:0-1")
        longest = longest_wait(clients)
        assert longest < 5, f"BROKEN: a client waited {longest:.1f} s"


@TRIGGER
def test_a_client_that_dials_a_backend_as_it_crashes_is_served_at_its_third_try(tmp_path, trigger):
    with fleet_of(tmp_path) as fleet:
        fleet.sh("phone", CLASSIC_BACKOFF)
        time.sleep(4)  # Until the balancers no longer count as having just entered service.
        clients = fleet.start_calls(count=900, rate=300, patience_s=14, manner="check")
        time.sleep(1)
        if trigger:
            fleet.do("kill", "backend:0")
        longest = longest_wait(clients)
        assert longest < 5, f"BROKEN: a client waited {longest:.1f} s"
