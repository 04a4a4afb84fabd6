"""K1, N34. A fleet blocks 400,000 prefixes, so its backup has 10 MB, and the operator's link has 40 Mbit/s. That takes
2 s. But `hover backup` asks the next controller after 100 ms, even while the first is sending, so three copies share
the link and none comes within 5 s. In the control HOVER_API names one controller.
"""

import os
import subprocess

from plane_kit import CASES, fleet, ipv6s, sh


@CASES
def test_a_large_backup_is_saved_over_a_slow_link(tmp_path, trigger):
    with fleet(tmp_path, start_balancers=False) as plane:
        (tmp_path / "feed").write_text("\n".join(ipv6s(400_000)))
        plane.must("block", "add", "--file", tmp_path / "feed", "--for-s", 3600)
        operator = plane.host("operator", f"{plane.network}.200")
        sh("tc qdisc add dev to-operator root tbf rate 40mbit burst 128kb latency 50ms")
        environment = {**os.environ, "HOVER_CONFIG": str(tmp_path / "fleet.toml")}
        if not trigger:
            environment["HOVER_API"] = plane.addresses[0]
        runs = [subprocess.run(["nsenter", f"--net={operator}", plane.program, "backup", tmp_path / "backup"],
                               env=environment, capture_output=True, text=True) for _ in range(3)]
        assert [run.returncode for run in runs] == [0, 0, 0], f"BROKEN: {[run.stdout + run.stderr for run in runs]}"
