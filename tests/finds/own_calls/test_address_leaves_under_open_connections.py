"""C1, N27. A split moves a service to another pool. Five minutes later the old backend gives the service's addresses
up, although two kinds of connected client still need them: the host's own, and a phone that has not been heard since
its SYN, which has 35 minutes to speak. Both then hang. In the control the split names the old pool with 0%.

Each half takes six minutes, since no setting shortens the gate's wait."""

import socket
import time

import pytest

from clients_kit import fates as first_answers
from site_kit import MEDIA4, MEDIA6, PORT, PlainSite
from gate_kit import fates
from hosts import BACKENDS, PHONES, ROUTER

OLD, NEW, _ = BACKENDS
WAIT_S = 345  # Five minutes and two censuses.


@pytest.fixture(scope="module", name="trigger", params=[True, False], ids=["trigger", "control"])
def fates_after_a_split(request, tmp_path_factory):
    site = PlainSite(tmp_path_factory.mktemp("site"))
    request.addfinalizer(site.close)
    site.build()
    site.start()
    site.operate(f"service add media --ipv4 {MEDIA4} --ipv6 {MEDIA6} --ports {PORT} --pool old")
    for host in OLD, NEW:
        site.start_gate(host)
    site.operate(f"backend add {NEW} --pool new")
    site.operate(f"backend add {OLD} --pool old --wait")
    own = site.calls(OLD, [MEDIA4, MEDIA6] * 2)
    site.sh(ROUTER, "nft 'table inet fade { chain in { type filter hook forward priority 0; "
                    f'iifname "n198.51.100" tcp dport {PORT} tcp flags & syn == 0 drop; }}; }}\'')
    phones = site.sockets(PHONES, [socket.AF_INET, socket.AF_INET6] * 2)
    for phone, address in zip(phones, [MEDIA4, MEDIA6] * 2):
        phone.settimeout(10)
        phone.connect((address, PORT))

    site.operate("service split media new=100" + ("" if request.param else " old=0"))
    for second in range(0, WAIT_S, 5):
        assert second > 280 or fates(own) == {"works": 4}
        time.sleep(5)
    site.sh(ROUTER, "nft delete table inet fade")
    for phone in phones:
        phone.send(b"hello\n")
    return {"own": fates(own), "unheard": first_answers(phones, 10)}


def test_the_hosts_own_calls_go_on(trigger):
    assert trigger["own"] == {"works": 4}, f"BROKEN: {trigger['own']}"


def test_a_connected_phone_that_was_unheard_for_six_minutes_is_served(trigger):
    assert trigger["unheard"]["answered"] == 4, f"BROKEN: {trigger['unheard']}"
