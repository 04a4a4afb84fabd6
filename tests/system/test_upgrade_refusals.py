"""The package does not upgrade a gate whose host counts on the service's address being local."""

import subprocess

import pytest

from conftest import ROOT

# As 0.6.1 leaves it, with a gate running.
HOST = """set -e; mount -t tmpfs run /run; mkdir -p /run/systemd/system /run/bin; PATH=/run/bin:$PATH
printf '#!/bin/sh\\n[ "$3" = windhover-gate ]\\n' > /run/bin/systemctl; chmod +x /run/bin/systemctl
ip tuntap add hover0 mode tun; ip address add 192.0.2.10/32 dev hover0; ip address add 2001:db8::10/128 dev hover0
"""
LOCAL_ONLY = "{0} -N {1}; {0} -A {1} -m addrtype --dst-type LOCAL -j RETURN; {0} -A {1} -j DROP"
NFT = "nft 'table inet wall { chain in { type filter hook input priority 0; %s fib daddr type != local drop; }; }'"
HOSTS = {
    "bare": ("true", None),
    "ufw": (LOCAL_ONLY.format("iptables-nft", "ufw-not-local"), None),
    "docker": ("iptables-nft -t nat -N DOCKER; iptables-nft -t nat -A OUTPUT -m addrtype --dst-type LOCAL -j DOCKER",
               None),
    "exempted": (NFT % "ip daddr 192.0.2.10 accept;", None),
    "legacy-ufw": (LOCAL_ONLY.format("iptables-legacy", "ufw-not-local"), "ufw-not-local"),
    "iptables": (LOCAL_ONLY.format("iptables-nft", "mine"), "-A mine"),
    "nftables": (NFT % "", "fib daddr type != local"),
    "ipv4-on-lo": ("ip address add 192.0.2.10/32 dev lo", "another device has 192.0.2.10"),
    "ipv6-on-lo": ("ip address add 2001:db8::10/128 dev lo", "another device has 2001:db8::10"),
}


@pytest.mark.parametrize("host", HOSTS)
def test_the_package_names_what_would_break(host):
    setup, reason = HOSTS[host]
    script = f"{HOST}{setup}\nsh {ROOT}/packaging/debian/preinst upgrade 0.6.1"
    done = subprocess.run(["unshare", "--net", "--mount", "sh", "-c", script], capture_output=True, text=True)
    assert (done.returncode, (reason or "") in done.stderr) == (1 if reason else 0, True), done.stderr
