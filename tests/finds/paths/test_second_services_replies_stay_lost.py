"""N3. A backend serves two services. A filter on its way to the router begins to drop what comes from one service's
address, as a list of allowed sources does that lacks it. If that is the first service's, the gate relays its replies
through the balancers. If it is the second's, the gate probes only from the first, finds nothing lost, and relays
nothing. The second service's phones hang for as long as the filter stays."""

from calls_kit import MEDIA, TRIGGER, add_media, dial_media, fleet, unanswered  # noqa: F401
PHONES = 40


@TRIGGER
def test_replies_that_are_lost_on_the_direct_way_are_relayed_for_any_service(fleet, trigger):  # noqa: F811
    fleet.activate(0)
    add_media(fleet, "default")
    phones = fleet.dial(fleet.phones(PHONES)) + dial_media(fleet, fleet.phones(PHONES))
    assert unanswered(phones, 5) == 0
    source = bytes(map(int, (MEDIA[0] if trigger else fleet.services[False]).split("."))).hex()
    # In the lab, a reply goes to the router inside UDP.
    fleet.lab.exec("router:0", "nft", "table netdev sources { chain in { type filter hook ingress device backend0 "
                   f"priority 0; ip daddr {fleet.lab.address('router:0')} "
                   f"meta l4proto udp @th,160,32 0x{source} drop; }}; }}")
    left = unanswered(phones, 25)
    relays = fleet.gate_metric(0, 'reply_relays{family="ipv4"}')
    assert left == 0, f"BROKEN: {left} of that service's {PHONES} phones had no answer in 25 s, with {relays} relays"
