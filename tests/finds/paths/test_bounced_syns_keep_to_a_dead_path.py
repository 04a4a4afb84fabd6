"""N1, N12. Dead paths of the fabric are avoided by other ports. But a gate bounces a SYN by one path, which its flow
chooses and nobody measures. One backend is at its cap, and a quarter of the paths between it and the balancers are
dead. The clients whose SYNs it passes on by those paths never connect. In the control the same paths are dead, and the
cap is not reached."""

import time

from pools_kit import TRIGGER, backend, fleet_of, outcomes


@TRIGGER
def test_clients_connect_though_some_paths_are_dead(tmp_path, trigger):
    with fleet_of(tmp_path) as fleet:
        fleet.hover("backend", "add", backend(0), "--max-connections", 300 if trigger else 30000)
        time.sleep(3)  # Promise 4.
        assert outcomes(fleet.calls(count=1200, rate=600, manner="hold"))["backend:0"] >= 290
        fleet.do("lose", "backend:0", "from=balancer:all", "by_path=true", "share=0.25")
        fleet.do("lose", "balancer:all", "from=backend:0", "by_path=true", "share=0.25")
        time.sleep(8)

        landed = outcomes(fleet.calls(count=600, patience_s=20))
        print(landed, fleet.metrics("balancer:0", "balancer:1", "balancer:2", about="detoured_backends"),
              fleet.metrics("backend:0", about="out_of_order"))
        assert landed["unanswered"] == 0, f"BROKEN: no answer in 20 s: {dict(landed)}"
