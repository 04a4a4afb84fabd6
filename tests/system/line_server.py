"""A backend's server for the packet tests. It answers each line with its node's name, a space and a result.

    blob N        N bytes of filler
    options       what the kernel negotiated for this connection
    terms         the same in full, with window scales and the segment size
    congestion X  uses that congestion control
    later S       an answer now, and another S seconds later
    leave PATH    an answer now; once that file exists, another, and the connection is closed
    note PATH     adds a line to that file
    close         an answer, and the server closes first
    abort         no answer but a RST
    unlisten      stops listening, and keeps its connections
    listen [N]    listens again, with IP protocol N
    stall S       accepts nobody for S seconds, with room in its queue for one
    anything else the line itself

To a phone whose port is in GREETED_PORTS it speaks first.
"""

import asyncio
import os
import socket
import struct
import sys
import time

BACKLOG = 1024
GREETED_PORTS = range(900, 1000)
TCP_INFO_OPTIONS = {1: "timestamps", 2: "sack", 4: "wscale"}


class Server:
    async def listen(self, protocol=socket.IPPROTO_TCP):
        listener = socket.socket(socket.AF_INET6, socket.SOCK_STREAM, protocol)
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        listener.bind(("::", int(os.environ["HOVER_PORT"])))
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_FASTOPEN, 16)
        self.listener = await asyncio.start_server(self.serve, sock=listener, limit=1 << 22, backlog=BACKLOG)
        self.socket = listener

    async def serve(self, reader, writer):
        def answer(text):
            writer.write(f"{os.environ['HOVER_NODE']} {text}\n".encode())

        if writer.get_extra_info("peername")[1] in GREETED_PORTS:
            answer("welcome")
        while line := (await reader.readline()).decode().strip():
            match line.split():
                case ["blob", size]:
                    line = "x" * int(size)
                case ["options"]:
                    bits = writer.get_extra_info("socket").getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 8)[5]
                    line = ",".join(name for bit, name in TCP_INFO_OPTIONS.items() if bits & bit)
                case ["terms"]:
                    info = writer.get_extra_info("socket").getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 20)
                    line = f"options={info[5]} scales={info[6]:x} mss={int.from_bytes(info[16:], sys.byteorder)}"
                case ["congestion", name]:
                    writer.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, name.encode())
                case ["later", seconds]:
                    asyncio.get_running_loop().call_later(float(seconds), answer, "now")
                case ["stall", seconds]:
                    self.socket.listen(0)
                    answer(line)
                    time.sleep(float(seconds))
                    self.socket.listen(BACKLOG)
                    continue
                case ["leave", path]:
                    answer(line)
                    while not os.path.exists(path):
                        await asyncio.sleep(0.02)
                    answer("goodbye")
                    break
                case ["note", path]:
                    with open(path, "a") as notes:
                        print(os.environ["HOVER_NODE"], file=notes)
                case ["close"]:
                    answer(line)
                    break
                case ["abort"]:
                    writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_LINGER,
                                                               struct.pack("ii", 1, 0))
                    break
                case ["unlisten"]:
                    self.listener.close()
                case ["listen", *protocol]:
                    await self.listen(*map(int, protocol))
            answer(line)
        writer.close()


async def main():
    await Server().listen()
    await asyncio.Event().wait()


if __name__ == "__main__":
    asyncio.run(main())
