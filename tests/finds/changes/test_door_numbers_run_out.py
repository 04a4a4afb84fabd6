"""N24, B12: a fleet carries 1,024 services of 16 ports, and a change reaches every balancer in 3 s. A balancer has
32,735 numbers for the doors of its further services, and leaves closed any door that gets none. Nothing reports that.

- `full`: 1,023 services of 16 ports in both families need 32,736. The last port takes no IPv6 client. The control has
  one service fewer.
- `moved`: one `apply` gives 600 such services new addresses. The new doors draw numbers before the old give theirs
  back, so the last services take no client until some later change is made. The control has 500."""

import time

import pytest

from conftest import eventually
from limits_kit import TRIGGER, Fleet, addresses, backend
PORTS = list(range(6000, 6016))


@TRIGGER
@pytest.mark.parametrize("case", ["full", "moved"])
def test_every_port_of_every_service_takes_clients(lab, case, trigger):
    fleet = Fleet(lab, PORTS, backends=2)
    count = {"full": (1022, 1023), "moved": (500, 600)}[case][trigger]

    def apply(addresses_of):
        services = [{"name": f"s{number:04}", **addresses_of(number), "ports": PORTS, "pool": f"p{number}"}
                    for number in range(1, count + 1)]
        fleet.must("apply", backends=[backend(0), {"address": backend(1), "pool": f"p{count}"}], services=services,
                   force=case == "moved")
        eventually(lambda: fleet.api("/v1/status?backends=false")[1]["tables_agree"])

    if case == "moved":
        apply(lambda number: {"ipv4": f"198.18.{number >> 8}.{number & 255}", "ipv6": f"2001:db8:77::{number:x}"})
    apply(addresses)
    time.sleep(5)
    assert fleet.api("/v1/services")[1]["services"][-1]["listeners"][-1]["serving"] == 1
    served = fleet.served(10, addresses(count)["ipv6"], PORTS[-1], timeout=3.5)
    assert served == {"backend:1": 10}, f"BROKEN: the port is listed as served, and its clients got {dict(served)}"
