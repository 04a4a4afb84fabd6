"""B14, N4. Eight like servers get the same mix of clients. About nine in ten leave a note that needs no answer, and the
rest ask something and stay. Each gate decides alone whether its door is one-way, and those that do count nobody as
served. So they fall behind the others and are left out. In the control about half of the clients leave a note."""

import time

from hosts import IPV4, PHONES
from routed_kit import PORT, TRIGGER, fleet  # noqa: F401

SERVER = f"""
import asyncio, sys
async def serve(reader, writer):
    line = await reader.readline()
    if line:
        print(sys.argv[1], flush=True)
    if line == b"ask\\n":
        writer.write(b"answer\\n")
        await reader.read()
    writer.close()
async def main():
    await (await asyncio.start_server(serve, port={PORT}, backlog=1024)).serve_forever()
asyncio.run(main())
"""

CLIENTS = f"""
import asyncio, random, sys
async def call(delay):
    await asyncio.sleep(delay)
    reader, writer = await asyncio.open_connection("{IPV4}", {PORT})
    writer.write(b"note\\n" if random.random() < float(sys.argv[1]) else b"ask\\n")
    if await reader.readline():
        await asyncio.sleep(1)
    writer.close()
async def main():
    await asyncio.gather(*(call(index / 600) for index in range(6000)))
asyncio.run(main())
"""


@TRIGGER
def test_like_servers_all_stay_in(fleet, trigger):  # noqa: F811
    fleet.start(backends=8)
    fleet.write("/mnt/server.py", SERVER)
    fleet.write("/mnt/clients.py", CLIENTS)
    for _ in range(6):  # Chance parts the gates in most rounds. New servers make them count afresh.
        for host in fleet.backends:
            fleet.spawn(host, f"python3 -S /mnt/server.py {host}")
        fleet.join(*fleet.backends)
        fleet.sh(PHONES, f"python3 -S /mnt/clients.py {0.89 if trigger else 0.5}")
        counts = [fleet.read(f"/mnt/{host}/server.log").count(host) for host in fleet.backends]
        left_out = [host for host in fleet.backends if "hangs up" in fleet.log(host)]
        assert left_out == [], f"BROKEN: {left_out} were left out, and the servers got {counts} clients"
        for host in fleet.backends:
            fleet.stop(host, "server")
        time.sleep(0.5)
