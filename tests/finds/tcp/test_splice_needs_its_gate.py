"""C10. A backend's gate is taken away without a drain, and the router sends its phones there directly. A connection
without stamps goes on, unless a firewall made the gate splice it. The control has no firewall."""

from gate_kit import fate
from hosts import BACKENDS, IPV4, PHONES, ROUTER
from known import known_issue
from move_kit import FIREWALL
from site_kit import TRIGGER, site  # noqa: F401

HOST = BACKENDS[0]


@known_issue("Backend hosts", at="BROKEN")
@TRIGGER
def test_a_connection_without_stamps_outlives_its_gates_programs(site, trigger):  # noqa: F811
    site.start()
    site.sh(HOST, FIREWALL if trigger else "true")
    site.start_gate(HOST)
    site.operate(f"backend add {HOST} --wait")
    site.sh(PHONES, "sysctl net.ipv4.tcp_timestamps=0")
    [call] = site.calls(PHONES, [IPV4])
    site.sh(HOST, f"""kill -9 $(cat /run/gate.pid); sleep 0.5; ip address add {IPV4} dev lo
        ip link del hover0; tc qdisc del dev eth0 clsact""")
    site.sh(ROUTER, f"ip route add {IPV4} via {HOST}")
    found = fate(call, patience_s=3)
    assert found == "works", f"BROKEN: the call {found}"
