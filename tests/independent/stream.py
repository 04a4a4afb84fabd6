"""One end of a stream: bytes both ways at once, by a script. Phones and servers run the same code.

A part of the script is a dict. `bursts` lists (pause, size); nothing is read for the first `deaf_s`; and then comes the
`ending`: `close` sends a FIN and reads on, `hold` only reads on, `abort` sends a RST and `vanish` sends nothing.
"""

import asyncio
import errno
import hashlib
import socket
import struct
import zlib

TCP_REPAIR = 19


def content(name, part):
    """All that this part sends. No two streams, and no two places in one, look alike."""
    return hashlib.shake_128(name.encode()).digest(sum(size for _, size in part["bursts"]))


class End:
    """Records each write and read. A size of 0 is the FIN."""

    def __init__(self, diary, number, peer):
        self.diary, self.number, self.peer = diary, number, peer
        self.loop = asyncio.get_running_loop()

    async def read(self, deaf_s):
        await asyncio.sleep(deaf_s)
        self.diary.write("listening", self.number)
        while True:
            data = await self.loop.sock_recv(self.peer, 1 << 18)
            self.diary.write("read", self.number, len(data), zlib.crc32(data))
            if not data:
                return

    async def rest(self, seconds):
        """After the other end's FIN no read is waiting, so nothing else would notice a reset."""
        until = self.loop.time() + seconds
        while (left := until - self.loop.time()) > 0:
            await asyncio.sleep(min(left, 0.25))
            if error := self.peer.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
                raise OSError(error, "while resting")

    async def write(self, name, part):
        data = memoryview(content(name, part))
        for pause, size in part["bursts"]:
            await self.rest(pause)
            if size:
                self.diary.write("wrote", self.number, size)
                await self.loop.sock_sendall(self.peer, data[:size])
                data = data[size:]

    async def converse(self, name, part, reading):
        await self.write(name, part)
        if part["ending"] == "close":
            self.diary.write("wrote", self.number, 0)
            self.peer.shutdown(socket.SHUT_WR)
        if part["ending"] in ("close", "hold"):
            return await reading
        self.diary.write("quit", self.number, part["ending"])
        self.diary.flush()
        if part["ending"] == "abort":
            self.peer.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        else:
            self.peer.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)

    async def play(self, name, part):
        """Returns the name of the error that ended the stream, or None. The caller closes the socket."""
        try:
            async with asyncio.TaskGroup() as tasks:
                reading = tasks.create_task(self.read(part["deaf_s"]))
                await tasks.create_task(self.converse(name, part, reading))
                reading.cancel()
        except ExceptionGroup as errors:
            return errno.errorcode[errors.exceptions[0].errno]
        return None


async def serve(diary, number, peer, name, part):
    peer.setblocking(False)
    with peer:
        if error := await End(diary, number, peer).play(name, part):
            diary.write("failed", number, error)
        diary.write("released", number)
