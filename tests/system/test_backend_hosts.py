"""Backends whose kernels are set up in other ways: sysctls, listeners and firewalls."""

import contextlib
import time

import pytest

from conftest import eventually
from wire import BACKENDS, FAMILIES, Call, chatter, shared_xdp_wire  # noqa: F401

HOST_CHECK_S = 1.5  # A gate looks at its host once a second.
ORDINARY = "ct state invalid drop"
ONLY_SYNS_OPEN = ORDINARY + "; ct state new tcp flags & (fin|syn|rst|ack) != syn drop"


@pytest.mark.parametrize("name, option", [("timestamps", "timestamps"), ("sack", "sack"), ("window_scaling", "wscale")])
def test_an_option_that_a_host_turns_off_is_not_offered(wire, name, option):
    def offered(calls):
        return {option in call.ask("options")[1] for call in calls}

    with chatter(wire.mixed_calls(1)):
        with wire.setting(f"net.ipv4.tcp_{name}", 0):
            time.sleep(HOST_CHECK_S)
            without = wire.calls(6) + wire.calls(6, ipv6=True)
        time.sleep(HOST_CHECK_S)
        assert offered(without) == {False} and offered(wire.calls(6)) == {True}
    wire.lab.do("rehash")
    assert all(call.ask("blob 100000") == (call.backend, "x" * 100000) for call in without)


@pytest.mark.parametrize("name", ["timestamps", "window_scaling"])
def test_a_phone_that_was_promised_an_option_which_its_host_then_turns_off_is_served(wire, name):
    phones = wire.phones(2) + wire.phones(2, ipv6=True)
    with contextlib.ExitStack() as settings:
        with wire.losing(sent="tcp flags & syn == 0"):
            wire.dial(phones)
            settings.enter_context(wire.setting(f"net.ipv4.tcp_{name}", 0))
        for call in map(Call, phones):
            assert call.ask("blob 300000") == (call.backend, "x" * 300000)
    time.sleep(HOST_CHECK_S)


@pytest.fixture
def old(wire):
    """A call on backend 0, while every backend is active."""
    wire.activate(0)
    [call] = wire.calls(1)
    wire.activate(*range(BACKENDS))
    yield call
    assert call.works()
    eventually(lambda: wire.calls(1)[0].backend == "backend:0")


def passed_over(wire):
    """Fails if any phone is refused, or connects and gets no answer."""
    return "backend:0" not in {call.backend for call in wire.mixed_calls(10)}


def test_a_host_that_turns_syn_cookies_off_resets_nobody(wire, old):
    wire.lab.sh("backend:0", "sysctl net.ipv4.tcp_syncookies=0")
    try:
        eventually(lambda: wire.gate_metric(0, "accepting") == 0)
        assert passed_over(wire)
    finally:
        wire.lab.sh("backend:0", "sysctl net.ipv4.tcp_syncookies=1")


@contextlib.contextmanager
def firewall(wire, first="", last=""):
    """It admits the service and the fleet's own traffic, and nothing else."""
    wire.on_backends(f"""nft 'table inet wall {{
        chain in {{
            type filter hook input priority 0; policy drop
            iif lo accept
            {first}
            ct state established,related accept
            {last}
            tcp dport {{ {wire.port}, 6083 }} accept
            udp dport {{ 6080, 6081 }} accept
        }}
        chain out {{ type filter hook output priority 0; {ORDINARY}; }}
    }}'""")
    try:
        yield
    finally:
        wire.on_backends("nft delete table inet wall")


@pytest.mark.parametrize("rules, loose", [(ORDINARY, 1), (ONLY_SYNS_OPEN, 1), (ORDINARY, 0)],
                         ids=["invalid-drop", "only-syns-open", "no-pickup"])
def test_a_stateful_firewall_passes_a_connections_whole_life(wire, rules, loose):
    wire.activate(0)
    with firewall(wire, rules), wire.setting("net.netfilter.nf_conntrack_tcp_loose", loose):
        time.sleep(HOST_CHECK_S)
        late = wire.mixed_phones(1)
        with wire.losing(sent="tcp flags & syn == 0"):
            wire.dial(late)
        calls = wire.mixed_calls(2) + [Call(phone) for phone in late]
        assert {call.ask("y" * 1_000_000) for call in calls} == {("backend:0", "y" * 1_000_000)}
        wire.restart("gate", 0, disk="empty")
        wire.lab.do("rehash")
        assert all(call.works() for call in calls)
        for call in calls[::2]:
            assert call.ask("close") and call.lines.read() == ""
        for call in calls[1::2]:
            call.say("abort")
            assert call.is_reset()


@FAMILIES
@pytest.mark.parametrize("match, loose", [("", 1), ("ct state new", 1), ("tcp flags & (syn|ack) == syn", 0)],
                         ids=["all", "new", "syns"])
def test_a_rule_that_blocks_one_phone_blocks_it(wire, ipv6, match, loose):
    """A rule for SYNs alone needs a tracker that picks up no connection in mid-stream."""
    [blocked] = wire.phones(1, ipv6)
    address = wire.calls(1, ipv6)[0].connection.getsockname()[0]
    rule = f"{'ip6' if ipv6 else 'ip'} saddr {address} {match} drop"
    with firewall(wire, ORDINARY, rule), wire.setting("net.netfilter.nf_conntrack_tcp_loose", loose):
        time.sleep(HOST_CHECK_S)
        blocked.settimeout(1.5)
        with pytest.raises(TimeoutError):
            Call(*wire.dial([blocked]))
        assert wire.accepted([blocked]) == [[]]
        assert wire.calls(1, ipv6, timestamps=False)[0].works()
        blocked.close()
