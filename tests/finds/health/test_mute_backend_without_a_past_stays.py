"""N4, H3. One backend's replies have never reached a phone, but only a monitor on another network. It has no better
past to be judged by, and must be left out all the same. The control has the same fault and no monitor."""

import ipaddress
import time

from pools_kit import TRIGGER, fleet_of, outcomes


@TRIGGER
def test_a_backend_that_has_only_ever_answered_a_monitor_is_left_out(tmp_path, trigger):
    with fleet_of(tmp_path) as fleet:
        source = fleet.sh("phone", "ip -o route get $HOVER_VIP4").split(" src ")[1].split()[0]
        # The lab's replies are tunnelled to its router, so this matches the inner header.
        fleet.exec("router:0", "nft", "table netdev way { chain in { type filter hook ingress device backend0 "
                   f"priority 0; meta l4proto udp @th,192,32 {int(ipaddress.ip_address(source))} drop; }}; }}")
        if trigger:
            fleet.start_calls("phone-no-timestamps", count=200, rate=10)
        time.sleep(3)
        began = time.monotonic()
        calls = fleet.calls(count=1400, rate=100, source=source, patience_s=2.5)
        late = outcomes(call for call in calls if call[0] > began + 5)
        print(outcomes(calls), late, fleet.ailments())
        assert late["unanswered"] < 200, f"BROKEN: after the first 5 s, {dict(late)}; unhealthy: {fleet.ailments()}"
