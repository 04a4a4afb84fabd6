"""A backend's server: answers each line with its own name and that line. Usage: server FOLDER

A line that starts with `!` is an order, and after the answer the connection becomes a stream.
"""

import asyncio
import json
import os
import selectors
import socket
import sys
import threading
from pathlib import Path

from . import capture, stream
from .diary import Diary, allow_many_sockets, now
from .fleet import SECOND_PORT
from .host_tap import HostTap
from .terms import terms_of


def listen(port):
    listener = socket.create_server(("::", port), family=socket.AF_INET6, backlog=4096, dualstack_ipv6=True)
    listener.setblocking(False)
    return listener


class Server:
    """One life of one backend. Its name, such as `backend:3@81234567`, is also its diary's."""

    def __init__(self, folder):
        self.name = f"{os.environ['HOVER_NODE']}@{int(now() * 1000)}"
        self.diary = Diary(f"{folder}/{self.name}.jsonl")
        self.known = set()
        self.tap = HostTap(folder, self.name, self.diary, self.known)
        capture.start(folder, self.name)
        Path(folder, f"{os.environ['HOVER_NODE']}.pid").write_text(str(os.getpid()))
        self.selector = selectors.DefaultSelector()
        for port in (int(os.environ["HOVER_PORT"]), SECOND_PORT):
            self.selector.register(listen(port), selectors.EVENT_READ)
        self.accepted = 0
        self.loop, self.streams = asyncio.new_event_loop(), []
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    def accept(self, listener):
        while True:
            try:
                peer, (address, port, *_) = listener.accept()
            except BlockingIOError:
                break
            address = address.removeprefix("::ffff:")
            if address in (os.environ["HOVER_VIP4"], os.environ["HOVER_VIP6"]):
                peer.close()  # The gate's check of a busy server.
                continue
            phone = f"{address} {port}"
            self.accepted += 1
            self.known.add(phone)
            self.diary.write("accepted", self.accepted, phone, terms_of(peer))
            peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            peer.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 17)  # Four answers fit: sending never blocks.
            self.selector.register(peer, selectors.EVENT_READ, (self.accepted, bytearray()))
        self.diary.flush()

    def answer(self, peer, number, pending):
        try:
            data = peer.recv(65536)
            *lines, pending[:] = bytes(pending + data).split(b"\n")
            peer.sendall(b"".join(b"%s %s\n" % (self.name.encode(), line) for line in lines))
        except OSError:
            data = b""
        if not data:
            self.diary.write("released", number)
            self.selector.unregister(peer)
            peer.close()
        elif lines and lines[0].startswith(b"!"):
            self.selector.unregister(peer)
            node, call, part = lines[0][1:].decode().split(" ", 2)
            work = stream.serve(self.diary, number, peer, f"server {node} {call}", json.loads(part))
            self.streams.append(asyncio.run_coroutine_threadsafe(work, self.loop))

    def run(self):
        next_look = 0
        while True:
            for key, _ in self.selector.select(0.02):
                if key.data:
                    self.answer(key.fileobj, *key.data)
                else:
                    self.accept(key.fileobj)
            if now() > next_look:
                next_look = now() + 0.02
                self.tap.read()
                self.diary.flush()


if __name__ == "__main__":
    allow_many_sockets()
    Server(sys.argv[1]).run()
