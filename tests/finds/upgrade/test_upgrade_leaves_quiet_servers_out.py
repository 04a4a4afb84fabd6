"""B14, N4. The service takes one-way messages, and every server reads them all. Gates of 0.6.0 count none as served,
and later gates count each. So once half of the gates are upgraded, the rest are left out as `hanging_up`. In the
control every gate is of 0.6.0."""

import time

from pools_kit import TRIGGER, backend, fleet_of, outcomes
from releases import LabReleases


@TRIGGER
def test_backends_keep_their_shares_in_the_middle_of_an_upgrade(tmp_path, monkeypatch, trigger):
    releases = LabReleases(tmp_path, monkeypatch, "new", version="0.6.0")
    releases.choose("old", *map(backend, range(2 if trigger else 4)))
    with fleet_of(tmp_path, backends=4) as fleet:
        since = time.monotonic() + 3
        assert outcomes(fleet.calls(count=3000, rate=200, manner="note")) == {"sent": 3000}
        read, complaints = fleet.notes(since), fleet.ailments()
        print(read, complaints)
        upgraded = read["backend:2"] + read["backend:3"]
        assert upgraded <= 0.6 * sum(read.values()), f"BROKEN: {dict(read)}, and {complaints}"
