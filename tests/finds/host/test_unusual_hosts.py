"""Hosts on which a gate once did not start, served nobody, or took a core."""

import ipaddress
import socket
import time

import pytest

from conftest import BIN, eventually
from gate_kit import fates
from hosts import BACKENDS, IPV4, IPV6, PHONES
from site_kit import site  # noqa: F401

HOST = BACKENDS[0]
BOTH = [IPV4, IPV6] * 3
METRICS_PORT = 6083


def serve(site):  # noqa: F811
    site.start()
    site.start_gate(HOST)
    site.operate(f"backend add {HOST} --wait")
    return site.calls(PHONES, BOTH)


def use_program(site, folder, content):  # noqa: F811
    (folder / "hover").write_bytes(content)
    (folder / "hover").chmod(0o755)
    site.environment["PATH"] = f"{folder}:{site.environment['PATH']}"


@pytest.mark.parametrize("lead_s", [86_400, -60])
def test_nodes_serve_in_a_time_namespace(site, tmp_path, lead_s):  # noqa: F811
    """As in a container that has been restored on another machine. The programs read the host's clock."""
    script = f'#!/bin/sh\nexec unshare --time --monotonic {lead_s} --boottime {lead_s} --fork {BIN}/hover "$@"\n'
    use_program(site, tmp_path, script.encode())
    assert fates(serve(site)) == {"works": 6}


def test_a_gate_splices_on_a_kernel_that_cannot_make_a_socket_from_an_ack(site, tmp_path):  # noqa: F811
    """As Linux 6.8 cannot. This program asks for that function by a name that no kernel has."""
    use_program(site, tmp_path, (BIN / "hover").read_bytes().replace(b"sk_assign_tcp_reqsk", b"sk_assign_tcp_nosuc"))
    assert fates(serve(site)) == {"works": 6}
    assert site.sh(HOST, "nstat -asz TcpExtSyncookiesRecv").split()[2] == "0"


def test_a_gate_serves_while_another_has_its_port_for_metrics(site):  # noqa: F811
    [other] = site.sockets(HOST, [socket.AF_INET])
    other.bind((HOST, METRICS_PORT))
    other.listen()
    assert fates(serve(site)) == {"works": 6}
    other.close()
    eventually(lambda: "metrics are served again" in site.sh(HOST, "cat /run/windhover-gate.log"))


def test_a_host_whose_local_rule_comes_late_can_call_its_own_service(site):  # noqa: F811
    site.sh(HOST, """for family in -4 -6; do
        ip $family rule add priority 32765 table local; ip $family rule del priority 0; done""")
    serve(site)
    assert fates(site.calls(HOST, BOTH)) == {"works": 6}


@pytest.mark.slow
def test_changes_to_a_large_routing_table_cost_a_gate_under_a_tenth_of_a_core(site, tmp_path):  # noqa: F811
    def cpu_s():
        return sum(map(int, site.sh(HOST, "cat /proc/$(cat /run/gate.pid)/stat").split()[13:15])) / 100

    networks = (ipaddress.ip_address((11 << 24) + (number << 8)) for number in range(200_000))
    (tmp_path / "routes").write_text("".join(f"route add {each}/24 via 10.1.0.254 proto bgp\n" for each in networks))
    site.sh(HOST, f"ip -batch {tmp_path}/routes")
    serve(site)
    began, before = time.monotonic(), cpu_s()
    site.sh(HOST, """for turn in $(seq 10); do
        ip route add 200.1.1.0/24 via 10.1.0.254; sleep 0.2; ip route del 200.1.1.0/24; sleep 0.2; done""")
    assert (cpu_s() - before) / (time.monotonic() - began) < 0.1
