"""N4, H3. Clients send lines that need no answer, as to syslog, and close after a second. One server of three hangs up
on each at once, so their lines are lost. The others' gates count nobody as served, so it stays in. In the control the
servers answer."""

import collections
import sys

from pools_kit import TRIGGER, fleet_of


CLIENTS = """
import asyncio, os, sys
async def call(delay):
    await asyncio.sleep(delay)
    reader, writer = await asyncio.open_connection(os.environ["HOVER_VIP4"], os.environ["HOVER_PORT"])
    writer.write(sys.argv[1].encode() + b"\\n")
    try:
        await asyncio.wait_for(reader.read(), 1)
    except asyncio.TimeoutError:
        print("kept")
    except OSError:
        pass
    writer.close()
async def main():
    await asyncio.gather(*(call(index / 100) for index in range(int(sys.argv[2]))), return_exceptions=True)
asyncio.run(main())
"""


@TRIGGER
def test_a_server_that_hangs_up_on_lasting_one_way_clients_is_left_out(tmp_path, trigger):
    with fleet_of(tmp_path) as fleet:
        def calls(count):
            done = fleet.exec("phone", sys.executable, "-c", CLIENTS, "note" if trigger else "ask", count)
            return collections.Counter(done.stdout.split())

        assert calls(300)["kept"] == 300
        with fleet.server_told("hang-up", 0):
            failed, complaints = 1200 - calls(1200)["kept"], fleet.ailments()
        print("OUT", failed, complaints)
        assert failed < 300, f"BROKEN: {failed} of 1,200 clients failed in 12 s; unhealthy backends: {complaints}"
