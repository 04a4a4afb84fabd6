"""UDP on the hosts of docs/deploy.md, whose router sends bare packets."""

import pytest

import hosts
from conftest import eventually
from hosts import BACKENDS, BALANCERS, IPV4, IPV6, NEW_FLEET, PHONES

site = hosts.site


def serve_dns(site, host, port, answer):
    site.sh(host, f"dnsmasq -C /dev/null -R -h -p {port} --address=/a.test/{answer} --pid-file=")


def answers(site, service, port):
    return set(site.sh(PHONES, f"dig +short +time=1 -p {port} @{service}" + " a.test" * 40, check=False).split())


@pytest.mark.slow
def test_a_services_port_reaches_the_backends_and_any_other_the_balancers_host(site):
    site.follow(*NEW_FLEET)
    eventually(lambda: site.next_hops() == [3, 3])
    site.hover("settings --add-ports 53/udp")
    for host in BACKENDS:
        serve_dns(site, host, 53, host)
    for host in BALANCERS:
        serve_dns(site, host, 5353, "192.0.2.99")
        site.sh(host, "nft 'table inet own { chain in { type nat hook prerouting priority 0; "
                      "udp dport 5353 redirect; }; }'")
    eventually(lambda: [one["serving"] for one in site.hover("service list")["services"][0]["listeners"]] == [3, 3])
    for service in IPV4, IPV6:
        eventually(lambda: answers(site, service, 53) == set(BACKENDS))
        assert answers(site, service, 5353) == {"192.0.2.99"}
