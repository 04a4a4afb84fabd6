"""L9, A15 (doctor: "the balancer's log says why"). A driver refuses XDP because of its queues, and says so in the
kernel's answer, as ena does on a stock cloud host. The balancer drops that text and logs only the error number's, here
"No space left on device". In the control the obstacle is another program, which the balancer names by itself."""

from networks_kit import TRIGGER
from test_engine_choice import one_host  # noqa: F401


@TRIGGER
def test_the_log_says_why_xdp_is_not_in_use(host, trigger):
    if trigger:
        host.sh("ethtool -L wire tx 2")
    else:
        host.sh(f"""echo '[[gnu::section("xdp")]] int other() {{ return 2; }}' |
            clang-19 -std=c23 -O2 -target bpf -xc -c - -o {host.folder}/other.o
            ip link set eth0 xdpdrv obj {host.folder}/other.o sec xdp""")
    host.start()
    host.says("forwarding in threads")
    log = host.log.read_text()
    assert ("queues" if trigger else "another XDP program") in log, f"BROKEN: the log says only\n{log}"
