"""N15. A team's token is made before `hover upgrade finish`. A controller of 0.5.0 cannot read tokens.toml then, so
going back left the host with a controller that did not start."""

import hosts
from conftest import release_package
from hosts import CONTROLLERS
from releases import LAST
site = hosts.site


def test_the_package_stays_until_that_token_is_revoked(site):
    def goes_back_after(command):
        site.type(f"{command}; tar -C /etc/windhover -c keys/tokens.toml | ssh {host} tar -C /etc/windhover -x")
        said = site.sh(host, f"dpkg --install {release_package(LAST)} 2>&1", check=False)
        return LAST in site.sh(host, "hover --version"), "Revoke it" in said

    host = CONTROLLERS[0]
    site.follow("Install", "Configure")
    assert goes_back_after("hover token add team --role write --service default") == (False, True), "BROKEN"
    assert goes_back_after("hover token revoke team") == (True, False)
