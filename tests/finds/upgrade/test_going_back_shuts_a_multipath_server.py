"""A backend's server listens with Multipath TCP, which a gate of 0.5.0 cannot serve. Only the manual said to restart it
first, so going back took that backend out of service."""

import sys

import pytest

import hosts
from conftest import eventually, release_package
from hosts import BACKENDS
from releases import LAST
site = hosts.site

SERVER = ("import socket, time; one = socket.socket(proto=socket.IPPROTO_MPTCP); one.bind(('', 1883)); one.listen(); "
          "time.sleep(120)")


def test_the_package_stays_until_that_server_has_gone(site):
    host = BACKENDS[0]
    if refusal := site.sh(host, "sysctl -q net.mptcp.enabled=1 2>&1 || true"):
        pytest.skip(f"this kernel allows no Multipath TCP: {refusal}")
    site.follow("Install", "Configure")
    site.sh(host, "systemctl start windhover-gate")
    server = site.sh(host, f'{sys.executable} -c "{SERVER}" > /dev/null 2>&1 & echo $!').strip()
    eventually(lambda: "hover0" in site.sh(host, "ip link") and "mptcp" in site.sh(host, "ss -Hltni"))
    go_back = f"dpkg --install {release_package(LAST)} 2>&1"

    said = site.sh(host, go_back, check=False)
    assert LAST not in site.sh(host, "hover --version"), "BROKEN: it has gone back"
    assert "net.mptcp.enabled=0" in said and site.sh(host, "dpkg --audit; dpkg --verify windhover") == ""
    site.sh(host, f"kill {server}")
    eventually(lambda: "mptcp" not in site.sh(host, "ss -Hltni"))
    site.sh(host, go_back)
    assert LAST in site.sh(host, "hover --version")
