"""N21: docs/operations.md says of `load=X` that any unit will do, but every load over 100,000 reads as 100,000.

Each server reports the memory that its connections use, and a connection costs A three times what it costs B and C.
Reported in bytes, the loads all read alike, A keeps a full share or more, and `status` names no server without a load.
In the control, the same loads are given in megabytes.
"""

import collections
import random
import time

from routed_kit import TRIGGER, A, B, C, fleet  # noqa: F401

SERVER = """
import asyncio, contextlib, socket, sys
links = set()
async def serve(reader, writer):
    links.add(writer)
    with contextlib.suppress(OSError):
        while await reader.readline():
            writer.write(sys.argv[1].encode() + b"\\n")
    links.remove(writer)
    writer.close()
async def report(reader, writer):
    await reader.readuntil(b"\\r\\n\\r\\n")
    writer.write(b"HTTP/1.0 200 OK\\r\\n\\r\\nload=%d" % (max(len(links), 1) * int(sys.argv[2])))
    writer.close()
async def main():
    listener = socket.create_server(("::", 5222), family=socket.AF_INET6, dualstack_ipv6=True)
    await asyncio.start_server(serve, sock=listener, backlog=1024)
    await asyncio.start_server(report, "127.0.0.1", 8080)
    await asyncio.Event().wait()
asyncio.run(main())
"""


@TRIGGER
def test_the_server_with_the_most_load_gets_the_fewest_connections(fleet, trigger):  # noqa: F811
    fleet.start(gate_options="--ready-check http://127.0.0.1:8080/")
    fleet.write("/mnt/server.py", SERVER)
    for host, cost in (A, 3), (B, 1), (C, 1):
        fleet.spawn(host, f"python3 -S /mnt/server.py {host} {cost * (1_000_000 if trigger else 1)}")
    fleet.join(A, B, C)
    fleet.say("settings --balance load")
    calls = fleet.dial(600)
    ends_at = time.monotonic() + 70
    while time.monotonic() < ends_at:
        for phone in random.sample(list(calls), 10):
            phone.close()
            del calls[phone]
        calls |= fleet.dial(10)
        time.sleep(0.15)
    print(held := collections.Counter(calls.values()), fleet.say("status"))
    assert held[A] < 0.7 * (held[B] + held[C]) / 2
