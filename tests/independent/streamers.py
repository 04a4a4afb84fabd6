"""Phones that play scripts with their servers. Usage: streamers FOLDER SEED LOAD SECONDS LONGEST_DRAG_S

A line on standard input stops the dialling. Its end ends the program.
"""

import asyncio
import errno
import ipaddress
import itertools
import json
import os
import random
import socket
import sys

from .diary import Diary, allow_many_sockets, now
from .phones import ADDRESSES, FIRST_ADDRESS
from .radio import BARE, MUTE
from .scripts import MANNERS, Scripts
from .stream import End
from .terms import terms_of, vary_terms

# Of each of the two programs, at a load of 1.
STREAMS_PER_S = 4
DRAGGED_PER_S = 1

FIRST_PORT = 30000
LONGEST_SCRIPT_S, SHORTEST_SCRIPT_S = 90, 3


def keep_alive_without_timestamps(peer):
    peer.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, BARE)
    peer.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for option, value in ((socket.TCP_KEEPIDLE, 2), (socket.TCP_KEEPINTVL, 2), (socket.TCP_KEEPCNT, 100)):
        peer.setsockopt(socket.IPPROTO_TCP, option, value)


class Streamers:
    """All the streaming phones of one of the lab's nodes."""

    def __init__(self, folder, seed, seconds):
        self.node = os.environ["HOVER_NODE"]
        self.name = f"{self.node}+streams"
        self.diary = Diary(f"{folder}/{self.name}.jsonl")
        self.random = random.Random(f"{seed} {self.name}")
        self.loop, self.numbers = asyncio.get_running_loop(), itertools.count(1)
        self.until, self.final, self.tasks = now() + seconds, False, set()

    def fresh_source(self, draw, number):
        address = FIRST_ADDRESS[self.node] + number % ADDRESSES
        address += draw.choice([0, int(ipaddress.ip_address("2001:db8:1::"))])
        return str(ipaddress.ip_address(address)), FIRST_PORT + number // ADDRESSES

    def dial(self, draw, number, manner, source, mark):
        """Returns None if the phone's own kernel still holds that address and port."""
        family, service = (socket.AF_INET6, "HOVER_VIP6") if ":" in source[0] else (socket.AF_INET, "HOVER_VIP4")
        peer, began = socket.socket(family, socket.SOCK_STREAM | socket.SOCK_NONBLOCK), now()
        peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        peer.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        peer.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, mark)
        vary_terms(peer, draw)
        peer.bind(source)
        if peer.connect_ex((os.environ[service], int(os.environ["HOVER_PORT"]))) == errno.EADDRNOTAVAIL:
            return peer.close()
        self.diary.write("dialled", number, f"{source[0]} {source[1]}", manner, at=began)
        return peer

    async def finish_handshake(self, number, peer):
        writable = asyncio.Event()
        self.loop.add_writer(peer, writable.set)
        await writable.wait()
        self.loop.remove_writer(peer)
        error = peer.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)
        if error in (0, errno.ECONNRESET):
            self.diary.write("connected", number, terms_of(peer))
        if error:
            raise OSError(error, os.strerror(error))

    async def order(self, number, peer, part):
        """The first message gives the server its part. Returns whether it was answered."""
        text = f"!{self.name} {number} {json.dumps(part)}\n"
        self.diary.write("sent", number, text)
        await self.loop.sock_sendall(peer, text.encode())
        answer = b""
        while not answer.endswith(b"\n"):
            # The answer is longer than the order, and the stream may follow it at once.
            if not (data := await self.loop.sock_recv(peer, max(1, len(text) - len(answer)))):
                return False
            answer += data
        self.diary.write("got", number, answer.decode("latin-1"))
        return True

    def unmute(self, number, peer):
        if peer.fileno() >= 0:
            self.diary.write("unmuted", number)
            peer.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, 0)

    async def talk(self, draw, number, peer, parts, drag_s):
        await self.finish_handshake(number, peer)
        if drag_s:
            self.loop.call_later(drag_s, self.unmute, number, peer)
            await asyncio.sleep(draw.choice([0, drag_s + 0.1, drag_s + draw.uniform(0, 4)]))
        if not await self.order(number, peer, parts[1]):
            return "closed by the server"
        if not parts[0]["bursts"] and draw.random() < 0.3:
            keep_alive_without_timestamps(peer)
        self.diary.write("scripted", number, *parts)
        return await End(self.diary, number, peer).play(f"phone {self.name} {number}", parts[0]) or "hung up"

    async def stream(self, draw, drag_s=0, source=None):
        number, manner = next(self.numbers), draw.choice(MANNERS)
        seconds = max(SHORTEST_SCRIPT_S, min(LONGEST_SCRIPT_S * draw.random(), self.until - now() - drag_s))
        parts = getattr(Scripts(draw, seconds), manner)()
        source = source or self.fresh_source(draw, number)
        manner, mark = (f"dragged {manner}", MUTE) if drag_s else (manner, 0)
        if not (peer := self.dial(draw, number, manner, source, mark)):
            return
        with peer:
            try:
                how = await self.talk(draw, number, peer, parts, drag_s)
            except OSError as error:
                how = errno.errorcode[error.errno]
            self.diary.write("ended", number, how)
        if draw.random() < 0.4:  # The next phone takes the address and port.
            await asyncio.sleep(draw.choice([0, 0.3, 2]))
            if not self.final:
                await self.stream(draw, source=source)

    def start(self, work):
        task = self.loop.create_task(work)
        self.tasks.add(task)
        task.add_done_callback(self.reap)

    def reap(self, task):
        self.tasks.remove(task)
        if not task.cancelled() and task.exception():
            task.print_stack()
            os._exit(1)

    async def keep_dialling(self, rate, longest_drag_s):
        dice = random.Random(self.random.random())
        while not self.final:
            draw = random.Random(dice.random())
            most = min(longest_drag_s, max(SHORTEST_SCRIPT_S, self.until - now()))
            self.start(self.stream(draw, draw.uniform(0, most)))
            await asyncio.sleep(dice.expovariate(rate))

    async def keep_flushing(self):
        while True:
            await asyncio.sleep(0.05)
            self.diary.flush()


async def main(folder, seed, load, seconds, longest_drag_s):
    phones = Streamers(folder, seed, float(seconds))
    phones.start(phones.keep_flushing())
    phones.start(phones.keep_dialling(STREAMS_PER_S * float(load), 0))
    phones.start(phones.keep_dialling(DRAGGED_PER_S * float(load), float(longest_drag_s)))
    await asyncio.to_thread(sys.stdin.readline)
    phones.final = True
    phones.diary.write("final")
    await asyncio.to_thread(sys.stdin.read)
    phones.diary.flush()
    os._exit(0)  # The streams that are left must not be recorded as ending.


if __name__ == "__main__":
    allow_many_sockets()
    asyncio.run(main(*sys.argv[1:]))
