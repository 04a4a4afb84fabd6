"""The status page, in a real browser, served by a real controller."""

from browser import open_browser, sign_in, text_of
from conftest import eventually
from control_plane import ControlPlane, backend


def test_the_page_needs_a_token_follows_the_fleet_and_says_when_it_cannot(tmp_path):
    with ControlPlane(tmp_path, balancers=2) as fleet, open_browser() as browser:
        fleet.bootstrap()
        fleet.change("add", [backend(number) for number in range(1800)])

        def shows(selector, text):
            return eventually(lambda: text in text_of(browser, selector))

        browser.get(f"https://{fleet.addresses[0]}:6082/")
        sign_in(browser, "<b>wrong</b> é")
        shows("#verdict", "not accepted")
        assert backend(0) not in browser.page_source

        browser.get_log("browser")
        sign_in(browser, f" {fleet.secret('viewer')} ")
        shows("#figures", "1,800 of 1,800")
        shows("#verdict", "2 balancers down")
        shows("#verdict", "1,800 backends unhealthy")

        fleet.change("drain", [backend(number) for number in range(1710, 1800)])
        shows("#figures", "1,710 of 1,800")
        browser.find_element("id", "filter").send_keys("Draining")
        shows("#matches", "90 of 90")
        assert text_of(browser, "#backends tbody tr").split()[:4] == [backend(1710), "draining", "1", "silent"]
        assert browser.execute_script("return document.querySelectorAll('.plot polyline').length") == 10
        assert browser.execute_script("return document.documentElement.scrollWidth <= innerWidth")
        assert browser.get_log("browser") == []

        fleet.kill(0)
        shows("#verdict", "does not answer")
        fleet.start(0)
        shows("#verdict", "backends unhealthy")


def test_the_page_finds_one_of_a_thousand_services(tmp_path):
    with ControlPlane(tmp_path) as fleet, open_browser() as browser:
        fleet.bootstrap()
        browser.get(f"https://{fleet.addresses[0]}:6082/")
        sign_in(browser, fleet.secret("viewer"))
        eventually(lambda: "No active backend" in text_of(browser, "#verdict"))
        assert not browser.find_element("id", "services-section").is_displayed()

        services = [{"name": f"s{n}", "ipv6": f"2001:db8:9::{n + 1}", "ports": [8443], "pool": f"p{n}"}
                    for n in range(1000)]
        fleet.change("apply", [{"address": backend(n), "pool": f"p{n}"} for n in range(1000)], services=services)
        eventually(lambda: "1,000 services unserved" in text_of(browser, "#verdict"))
        browser.find_element("id", "service-filter").send_keys("S999")
        eventually(lambda: text_of(browser, "#service-matches").startswith("1 of 1,"))
        assert text_of(browser, "#services tbody tr").split()[:6] == ["s999", "–", "2001:db8:9::1000", "8443", "open",
                                                                      "p999"]
        assert browser.execute_script("return document.documentElement.scrollWidth <= innerWidth")


# Answers in the API's place. Weights 1 and 2 get their shares, and the last backend gets 20% too few. The first is
# draining at first and then comes back.
FAKE_FLEET = """
let turn = 0;
window.fetch = async () => {
  turn++;
  const backends = Array.from({ length: 101 }, (_, i) => ({
    address: `<i>${i}</i>`, state: i === 0 && turn === 1 ? "draining" : "active", health: "up", weight: 1 + i % 2,
    opened: turn * (i === 100 ? 4000 : 5000) * (1 + i % 2),
  }));
  const version = { epoch: 1, counter: turn };
  return Response.json({ backends, balancers: [], controllers: [], ports: [], totals: {}, version });
};
"""


def test_the_page_shows_an_unfair_share_and_a_deploys_progress_and_keeps_text_as_text(tmp_path):
    with ControlPlane(tmp_path) as fleet, open_browser() as browser:
        fleet.bootstrap()
        browser.get(f"https://{fleet.addresses[0]}:6082/")
        browser.execute_script(FAKE_FLEET)
        sign_in(browser, "any")

        def bars():
            return browser.execute_script("""return [...document.querySelectorAll('#shares rect')]
                .filter((bar) => !bar.textContent.startsWith('0 '))
                .map((bar) => [bar.textContent, bar.getAttribute('class')])""")

        eventually(lambda: bars() == [["1 backends near -20%", "unhealthy"], ["100 backends near 0%", "fair"]])
        browser.find_element("id", "filter").send_keys("rejoined")
        eventually(lambda: text_of(browser, "#matches").startswith("1 of 1"))
        assert text_of(browser, "#backends td") == "<i>0</i>"
