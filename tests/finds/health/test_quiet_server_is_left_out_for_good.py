"""B14, N4. The service takes short one-way messages: a client connects, sends a line and closes, and the server reads
it and closes too. The server of one of two backends stalls once for 0.8 s. The OTHER backend, which has read every
message, is then left out as `hanging_up`, and fails each of its trials. The control has no stall."""

import time

from pools_kit import TRIGGER, fleet_of, outcomes, results


@TRIGGER
def test_a_backend_that_reads_every_message_keeps_its_share(tmp_path, trigger):
    with fleet_of(tmp_path, backends=2) as fleet:
        clients = fleet.start_calls(count=7000, rate=200, manner="note")
        time.sleep(4)
        if trigger:
            with fleet.server_told("stall", 0):
                time.sleep(0.8)
        since = time.monotonic() + 3
        assert outcomes(results(clients)) == {"sent": 7000}
        time.sleep(0.5)
        assert sum(fleet.notes(0).values()) == 7000

        read = fleet.notes(since)
        print(read, fleet.ailments())
        assert read["backend:1"] >= 0.45 * sum(read.values()), f"BROKEN: {dict(read)}, and {fleet.ailments()}"
