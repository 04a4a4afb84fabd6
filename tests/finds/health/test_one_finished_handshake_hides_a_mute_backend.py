"""N4, H3. One backend's replies are lost on the way to every phone, and reach only a monitor on another network, which
calls five times a second. Since some handshakes finish there, the backend stays `up`, and its share of the phones
cannot connect. The control has the same fault and no monitor."""

import ipaddress
import time

from pools_kit import TRIGGER, fleet_of, outcomes


@TRIGGER
def test_a_backend_that_answers_only_a_monitor_is_left_out(tmp_path, trigger):
    with fleet_of(tmp_path) as fleet:
        source = fleet.sh("phone", "ip -o route get $HOVER_VIP4").split(" src ")[1].split()[0]
        if trigger:
            fleet.start_calls("phone-no-timestamps", count=150, rate=5)
        fleet.calls(count=300, rate=100, source=source)
        # The lab's replies are tunnelled to its router, so this matches the inner header.
        fleet.exec("router:0", "nft", "table netdev way { chain in { type filter hook ingress device backend0 "
                   f"priority 0; meta l4proto udp @th,192,32 {int(ipaddress.ip_address(source))} drop; }}; }}")
        began = time.monotonic()
        calls = fleet.calls(count=1800, rate=100, source=source, patience_s=2.5)
        late = outcomes(call for call in calls if call[0] > began + 5)
        print(outcomes(calls), late, fleet.ailments())
        assert late["unanswered"] < 300, f"BROKEN: after the first 5 s, {dict(late)}; unhealthy: {fleet.ailments()}"
