"""N12. A server drops some clients without a word, by closing with TCP_REPAIR on, as HAProxy's `silent-drop` does. They
hang up. The gate takes their sockets for ones that are being moved, and keeps their places under the cap for five
minutes, so an empty backend answers nobody. In the control the server closes as usual."""

import time

from routed_kit import PORT, TRIGGER, A, fleet  # noqa: F401

SERVER = f"""
import asyncio, socket
async def serve(reader, writer):
    while (line := await reader.readline()) == b"?\\n":
        writer.write(b"{A}\\n")
    if line == b"abuse\\n":
        writer.get_extra_info("socket").setsockopt(socket.SOL_TCP, 19, 1)  # TCP_REPAIR
    writer.close()
async def main():
    await (await asyncio.start_server(serve, port={PORT})).serve_forever()
asyncio.run(main())
"""


@TRIGGER
def test_a_dropped_client_gives_up_its_place(fleet, trigger):  # noqa: F811
    fleet.start(backends=1)
    fleet.write("/mnt/server.py", SERVER)
    fleet.spawn(A, "python3 -S /mnt/server.py")
    fleet.join(A, options="--max-connections 10")
    calls = fleet.dial(10)
    assert set(calls.values()) == {A}
    for phone in calls:
        phone.sendall(b"abuse\n" if trigger else b"bye\n")
    time.sleep(0.5)
    for phone in calls:
        phone.close()
    until = time.monotonic() + 45
    while (seen := fleet.tally(3, patience_s=1)) != {A: 3} and time.monotonic() < until:
        time.sleep(0.5)
    assert seen == {A: 3}, f"BROKEN: 45 s after the last client left, new ones are {dict(seen)}"
