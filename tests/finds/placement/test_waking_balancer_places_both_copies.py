"""C1, B2. Under --balance connections, a balancer is paused for 1.3 s while phones dial. Gates pass their SYNs on, and
the bounces of each SYN and of its repeat wait for the balancer's threads. It wakes and places each by its own round, so
two backends answer at once. A NAT follows the second answer, and a phone the first. The control has no pause."""

import time

from balancer_kit import wired
from calls_kit import TRIGGER

from ..record.answers_check import ROUND_TRIP_S, Phones


@TRIGGER
def test_a_short_pause_lets_no_second_backend_answer(tmp_path, trigger):
    with wired(tmp_path / "lab", "--engine", "xdp", backends=5) as fleet:
        fleet.lab.hover("settings", "--balance", "connections")
        phones = Phones(fleet)
        phones.start()
        time.sleep(7)  # Until no balancer counts as new.
        for turn in range(9):  # A busy machine's balancers may invite no bounces for a while.
            if trigger:
                fleet.lab.do("pause", f"balancer:{turn % 3}", "for_s=1.3")
            time.sleep(1.6 + ROUND_TRIP_S)
            if phones.twice:
                break
        phones.is_over = True
        phones.join()
    assert not phones.twice, f"BROKEN: {len(phones.twice)} of {phones.dialled} phones were answered twice"
