"""B11, C11, K7. A port is added by `hover settings`, and removed again. Trigger: the controllers go back to 0.3.0 as
deploy.md says, and are upgraded once more. The way back has written the removed port into fleet.toml, so the upgrade
takes it for a new one, and phones can call it.
"""

import time

import hosts
from conftest import eventually
from hosts import BACKENDS, CONTROLLERS, IPV4, NEW_FLEET
from operator_kit import CASES, go_back, old_package

site = hosts.site


@CASES
def test_a_removed_port_stays_shut_through_the_way_back(site, trigger):
    old_package()
    site.follow(*NEW_FLEET)
    for host in BACKENDS:
        site.sh(host, "echo listener 1884 >> /etc/mosquitto/conf.d/service.conf; systemctl restart mosquitto")

    def is_open(port):
        command = f"timeout 3 mosquitto_pub -h {IPV4} -p {port} -q 1 -t t -m m && echo done"
        return "done" in site.sh(hosts.PHONES, command, check=False)

    def wait_for(host):
        site.sh(host, "timeout 60 sh -c 'until hover doctor; do sleep 0.2; done'")
        time.sleep(2)

    site.hover("settings --add-ports 1884")
    eventually(lambda: is_open(1884))
    site.hover("settings --remove-ports 1884")
    eventually(lambda: not is_open(1884))

    for host in CONTROLLERS if trigger else []:
        go_back(site, host, "controller")
        wait_for(host)
    for host in CONTROLLERS:
        site.sh(host, f"dpkg --install {site.folder}/windhover_*.deb; systemctl restart windhover-controller")
        wait_for(host)

    eventually(lambda: is_open(1883))
    assert not is_open(1884), "BROKEN: phones are served on the removed port:\n" + site.sh(hosts.OPERATOR, "hover log")
