"""C4 in spirit. A gate shares its host with a balancer, and the host's firewall bans a connected phone with
`reject with tcp reset`. That RST comes from no socket and fits no grave, so the gate drops it, and the phone hangs. In
the control the gate has a host of its own."""

from site_kit import BALANCER, LODGER, PORT, TRIGGER, site  # noqa: F401
from gate_kit import fates
from hosts import BACKENDS, IPV4, IPV6, PHONES


@TRIGGER
def test_a_banned_phone_is_reset(site, trigger):  # noqa: F811
    site.start()
    if trigger:
        site.start_lodger()
    else:
        site.start_gate(BACKENDS[0])
    site.operate(f"backend add {LODGER if trigger else BACKENDS[0]} --wait")
    calls = site.calls(PHONES, [IPV4, IPV6])

    site.sh(BALANCER if trigger else BACKENDS[0], "nft 'table inet ban { chain in { type filter hook input priority 0; "
                                                  f"tcp dport {PORT} reject with tcp reset; }}; }}'")
    found = fates(calls, patience_s=3)
    assert found == {"reset": 2}, f"BROKEN: {found}"
