"""A7, api.md: "Another backend counts only once its gate has said that it serves that port". A deploy returns one
backend, whose new build never accepts or whose firewall bars the port, and at once drains the other. The gate needs
over a second to find either fault, and until then its answers list none, which the guard takes for "serves". In the
control the drain comes 3 s later, and is refused.
"""

import time

import pytest
from commands_kit import CASES, CHAT_PORT, MEDIA_PORT, Phones, Services, backend_list, served

BAR = "nft 'add table inet t; add chain inet t c { type filter hook input priority 0; }; add rule inet t c %s drop'"


@CASES
@pytest.mark.parametrize("fault", ["frozen", "firewall"])
def test_a_backend_that_has_not_tried_its_server_stands_in_for_none(lab, tmp_path, fault, trigger):
    fleet = Services(lab, tmp_path, backends=3, balancers=1)
    _, last, other = fleet.addresses
    fleet.add_media(last)
    if fault == "frozen":
        fleet.must("backend", "add", other, "--pool", "media", "--wait")
        fleet.must("backend", "drain", other, "--wait")
        fleet.restart_server("backend:2", ports=[CHAT_PORT, MEDIA_PORT], never_accepts=[MEDIA_PORT])
        bring_in = f"hover backend undrain {other}"
    else:
        fleet.lab.sh("backend:2", BAR % f"tcp dport {MEDIA_PORT}")
        bring_in = f"hover backend add {other} --pool media"

    script = f"sleep 3; {bring_in}; sleep {0 if trigger else 3}; hover backend drain {last} 2>&1; echo exit $?"
    said = fleet.lab.sh("operator", script)
    time.sleep(2)  # Balancers have this long to leave the faulty backend out.
    answers = Phones(fleet.lab).dial(20, fleet.media, MEDIA_PORT)
    assert said.endswith("exit 1") and served(answers) == 20, f"BROKEN: new phones got {answers} after:\n{said}"


@CASES
def test_nor_does_one_that_the_same_list_returns(lab, tmp_path, trigger):
    """In the control its server is sound, and the list is taken."""
    fleet = Services(lab, tmp_path, backends=3, balancers=1)
    last, other, portless = fleet.addresses
    fleet.restart_server("backend:2", ports=[MEDIA_PORT])
    fleet.must("backend", "drain", other, "--wait")
    fleet.restart_server("backend:1", ports=[CHAT_PORT], never_accepts=[CHAT_PORT] * trigger)
    time.sleep(3)
    swap = backend_list({last: {"state": "draining"}, other: {"state": "active"}, portless: {}})
    done = fleet.cli("apply", fleet.write("list.toml", swap))
    assert done.returncode == trigger, f"BROKEN: {done.stdout}{done.stderr}"
    assert not trigger or "undrain another first" in done.stderr and "may have been" not in done.stderr, done.stderr
