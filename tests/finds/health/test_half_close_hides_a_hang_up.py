"""N4, H3. Clients send a request, close their half of the connection and wait for the answer, as `nc -N` does. One
server of three reads each request and closes without a word 20 ms later, as a proxy does when its upstream is down.
That counts as served, so the backend stays `up`. In the control the clients keep their half open."""

import collections
import sys

from pools_kit import TRIGGER


SERVER = """
import asyncio, os
async def serve(reader, writer):
    await reader.readline()
    await asyncio.sleep(0.02)
    if os.environ["HOVER_NODE"] != "backend:0":
        writer.write(b"answered")
    writer.close()
async def main():
    await (await asyncio.start_server(serve, None, os.environ["HOVER_PORT"])).serve_forever()
asyncio.run(main())
"""
CLIENTS = """
import asyncio, os, sys
async def call(delay):
    await asyncio.sleep(delay)
    reader, writer = await asyncio.open_connection(os.environ["HOVER_VIP4"], os.environ["HOVER_PORT"])
    writer.write(b"request\\n")
    if sys.argv[1] == "True":
        writer.write_eof()
    print((await reader.read()).decode() or "unanswered")
    writer.close()
async def main():
    await asyncio.gather(*(asyncio.wait_for(call(index / 100), 30) for index in range(1500)))
asyncio.run(main())
"""


@TRIGGER
def test_a_server_that_answers_no_request_is_left_out(lab, tmp_path, trigger):
    (tmp_path / "server.py").write_text(SERVER)
    fleet = lab(serve=f"exec {sys.executable} {tmp_path}/server.py")
    calls = collections.Counter(fleet.exec("phone", sys.executable, "-c", CLIENTS, trigger).stdout.split())
    health = [one["health"] for one in fleet.hover("backend", "list")["backends"]]
    print(calls, health)
    assert calls["unanswered"] < 350, f"BROKEN: {dict(calls)}, and the backends are listed as {health}"
