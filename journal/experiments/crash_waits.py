"""How long calls take while one backend of three is killed. Run it with pytest from tests/finds, and -s."""

import collections
import time
from typing import Any

import pytest

from pools_kit import fleet_of, results


@pytest.mark.parametrize("faults", [["kill backend:0"], ["kill backend:0", "crash balancer:0"]])
def test_waits(tmp_path: Any, faults: Any) -> None:
    with fleet_of(tmp_path) as fleet:
        fleet.exec("phone", "sysctl", "-e", "net.ipv4.tcp_syn_linear_timeouts=0")
        time.sleep(9)
        calls = fleet.start_calls(count=1800, rate=300, patience_s=9)
        time.sleep(2)
        for fault in faults:
            fleet.do(*fault.split())
        print("WAITS", faults, sorted(collections.Counter(round(took) for _, took, _ in results(calls)).items()))
