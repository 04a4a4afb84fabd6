"""N4, N26. A port is split evenly between two pools, and its clients leave notes that need no answer. One pool
still accepts, but takes 3 s over each note, as when its database is slow. Those connections last, and so count as
served. The sound pool seems to serve nobody, and all of it is left out. In the control both pools are quick."""

from hosts import IPV4, PHONES
from routed_kit import PORT, TRIGGER, A, B, C, D, fleet  # noqa: F401

SERVER = f"""
import asyncio, sys
async def serve(reader, writer):
    if await reader.readline():
        print("note", flush=True)
        await asyncio.sleep(float(sys.argv[1]))
    writer.close()
async def main():
    await (await asyncio.start_server(serve, port={PORT}, backlog=1024)).serve_forever()
asyncio.run(main())
"""

CLIENTS = f"""
import socket, time
for _ in range(1200):
    with socket.create_connection(("{IPV4}", {PORT}), 10) as phone:
        phone.send(b"note\\n")
    time.sleep(0.01)
"""


@TRIGGER
def test_a_quick_pool_keeps_its_part(fleet, trigger):  # noqa: F811
    fleet.start(backends=4)
    fleet.write("/mnt/server.py", SERVER)
    fleet.write("/mnt/clients.py", CLIENTS)
    for host in fleet.backends:
        fleet.spawn(host, f"python3 -S /mnt/server.py {3 if trigger and host in (C, D) else 0}")
    fleet.join(A, B)
    fleet.say(f"backend add {C} {D} --pool green")
    fleet.say("service split default default=100 green=0")
    fleet.join(C, D, options="--pool green")
    fleet.say("service split default default=50 green=50")
    fleet.sh(PHONES, "python3 -S /mnt/clients.py")
    counts = [fleet.read(f"/mnt/{host}/server.log").count("note") for host in fleet.backends]
    left_out = [host for host in fleet.backends if "hangs up" in fleet.log(host)]
    assert left_out == [], f"BROKEN: {left_out} were left out, and the servers got {counts} clients"
