"""C1. A backend is cut off from every balancer for 7.5 s, just as its phones speak. TCP's backoff puts their next try
at about 13 s, so they wait over 10 s although the way is long open. In the control the cut lasts 2 s."""

from balancer_kit import TRIGGER, fates, own_fleet  # noqa: F401
from known import known_issue


@known_issue("Paths", at="BROKEN")
@TRIGGER
def test_phones_are_served_soon_after_a_cut_ends(fleet, trigger):
    calls = fleet.mixed_calls(10)
    fleet.lab.do("partition", "backend:0", "from=balancer:0-2", f"for_s={7.5 if trigger else 2}")
    seen = fates(calls, 10)
    assert seen == {"answered": 40}, f"BROKEN: 10 s after they spoke, calls are {seen}"
