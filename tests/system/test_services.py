"""Two services and a canary on one fleet. Every backend's server listens on every address, so only pools part them."""

import contextlib
import select
import socket

import pytest

import test_real_packets as real_packets
from conftest import eventually
from wire import Call, chatter, wired_lab

CHAT, STABLE, CANARY = (f"backend:{index}" for index in range(3))


class Fleet:
    """One backend serves the default service, and the other two are in pools of their own for `media`."""

    def __init__(self, wire):
        self.wire, self.lab = wire, wire.lab
        self.media = self.lab.sh("phone", "echo $HOVER_SPARE_VIP4 $HOVER_SPARE_VIP6").split()

    def add_media(self):
        for node, pool in ((STABLE, "stable"), (CANARY, "canary")):
            self.lab.hover("backend", "add", self.lab.address(node), "--pool", pool)
        self.lab.hover("service", "add", "media", "--ipv4", self.media[0], "--ipv6", self.media[1],
                       "--ports", self.wire.port, "--pool", "stable")
        self.await_media(STABLE)

    def health(self):
        return [backend["health"] for backend in self.lab.hover("backend", "list")["backends"]]

    def media_call(self, phone):
        phone.connect((self.media[phone.family == socket.AF_INET6], self.wire.port))
        return Call(phone)

    def media_calls(self, each):
        return [self.media_call(phone) for phone in self.wire.mixed_phones(each)]

    def await_media(self, *nodes):
        """Returns calls, once all of a batch have reached just those backends."""
        def batch():
            with contextlib.suppress(TimeoutError):
                calls = self.media_calls(6)
                return calls if backends(calls) == set(nodes) else None
        return eventually(batch, 40)


def backends(calls):
    return {call.backend for call in calls}


def assert_all_are_reset(calls):
    eventually(lambda: len(select.select([call.connection for call in calls], [], [], 0)[0]) == len(calls), 40)
    assert all(call.is_reset() for call in calls)


@pytest.fixture
def fleet(tmp_path, request):
    with wired_lab(tmp_path / "lab", "--engine", getattr(request, "param", "xdp")) as wire:
        yield Fleet(wire)


@pytest.mark.parametrize("fleet", ["udp", "xdp"], indirect=True)
def test_a_second_service_moves_to_its_canary_and_is_removed_and_only_its_deadline_ends_a_call(fleet):
    wire, lab = fleet.wire, fleet.lab
    wire.activate(0, 1, 2)
    chat = wire.mixed_calls(12)
    assert backends(chat) == {CHAT, STABLE, CANARY}
    with chatter(chat):
        fleet.add_media()
        media = fleet.media_calls(6)
        assert backends(media) == {STABLE}
        assert backends(wire.mixed_calls(6)) == {CHAT}
        lab.hover("service", "split", "media", "stable=50", "canary=50")
        media += fleet.await_media(STABLE, CANARY)
        with chatter(media) as carry_on:
            lab.hover("service", "split", "media", "canary=100")
            fleet.await_media(CANARY)
            lab.do("kill", "gate:1")  # Its pool now has no listener, and it holds calls to both services.
            carry_on()
            lab.do("start", "gate:1", "disk=empty")
            eventually(lambda: wire.gate_metric(1, "connections"))
            lab.do("kill", "balancer:0")  # The others must look up its phones that have no timestamps.
        lab.hover("service", "remove", "media", "--deadline-s", "1")
        assert_all_are_reset(media)
    assert backends(wire.mixed_calls(2)) == {CHAT}


def test_a_backend_is_judged_by_the_ports_of_its_own_pool(fleet):
    fleet.add_media()
    eventually(lambda: fleet.health() == ["up", "up", "up"])  # No service names the canary's pool.
    fleet.lab.hover("service", "split", "default", "default=100", "stable=0")
    fleet.lab.exec(STABLE, "nft", "table ip wall { chain in { type filter hook input priority 0; "
                   f"ip daddr {fleet.media[0]} drop; }}; }}")
    eventually(lambda: fleet.health() == ["up", "ailing", "up"])
    unserved = fleet.lab.sh(STABLE, "curl -s http://$HOVER_ADDRESS:6083/metrics | grep ^hover_gate_unserved")
    assert unserved == 'hover_gate_unserved{port="5222",family="ipv4",reason="blocked",service="media"} 1'


def test_heirs_in_other_pools_reset_a_dead_backends_phones(fleet):
    fleet.add_media()
    wire = fleet.wire
    eventually(lambda: wire.gate_metric(1, "heirs") == 2)
    calls = fleet.media_calls(2)
    eventually(lambda: wire.gate_metric(1, "will_amendments_total") >= 2 * wire.gate_metric(1, "connections"))
    fleet.lab.do("kill", STABLE)
    fleet.lab.hover("backend", "remove", "--force", "10.128.0.2")
    assert_all_are_reset(calls)


def test_balancers_relay_a_second_services_replies(fleet):
    fleet.add_media()
    calls = fleet.media_calls(1)
    fleet.lab.do("partition", STABLE, "from=router", "for_s=120")
    assert all(call.works() for call in calls)
    assert all(fleet.wire.gate_metric(1, f'reply_relays{{family="{family}"}}') for family in ("ipv4", "ipv6"))


def test_too_big_and_fragments_reach_a_second_services_backend_from_another_balancer(fleet):
    fleet.add_media()
    wire = fleet.wire
    wire.services = dict(zip((False, True), fleet.media))
    for ipv6 in (False, True):
        real_packets.test_too_big_reaches_the_backend_from_any_balancer(wire, ipv6, via=1)
        real_packets.test_fragments_find_their_backend(wire, ipv6, order=1, balancers=[1, 2])
