"""The programs that behind_bird.py runs on its hosts: behind_bird_roles.py ROLE ARGUMENT..."""

import collections
import json
import random
import select
import socket
import struct
import sys
import time

PORT, DISCRIMINATOR = 1883, 0x686f7672
MESSAGE = struct.Struct("d")


def server() -> None:
    listener, calls = socket.create_server(("", PORT), backlog=4096), {}
    poll = select.epoll()
    poll.register(listener, select.EPOLLIN)
    while True:
        for fd, _ in poll.poll():
            if fd == listener.fileno():
                call = listener.accept()[0]
                call.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                calls[call.fileno()] = call
                poll.register(call, select.EPOLLIN)
            elif data := calls[fd].recv(4096):
                calls[fd].sendall(data)
            else:
                calls.pop(fd).close()


def phones(service: str, count: str) -> None:
    """Each sends a message a second, at random. A line of input draws each new echo's port, due time and wait."""
    calls = {call.fileno(): call for call in (socket.create_connection((service, PORT)) for _ in range(int(count)))}
    owed: dict[int, collections.deque[float]] = {fd: collections.deque() for fd in calls}
    done: list[tuple[int, float, float]] = []
    poll, fds = select.epoll(), list(calls)
    for fd in [0, *calls]:
        poll.register(fd, select.EPOLLIN)
    for call in calls.values():
        call.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    due = time.monotonic()
    while True:
        while due < time.monotonic():
            fd = random.choice(fds)
            owed[fd].append(due)
            calls[fd].sendall(MESSAGE.pack(due))
            due += random.expovariate(len(fds))
        for fd, _ in poll.poll(0.001):
            if fd == 0:
                sys.stdin.readline()
                print(json.dumps(done), flush=True)
                done = []
                continue
            for sent, in MESSAGE.iter_unpack(calls[fd].recv(4096)):
                assert sent == owed[fd].popleft(), "a wrong echo"
                done.append((calls[fd].getsockname()[1], sent, time.monotonic() - sent))


def tap(device: str) -> socket.socket:
    frames = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
    frames.bind((device, 3))
    return frames


def ports(device: str) -> None:
    """The phones' ports that the router sends to that link."""
    frames, seen, end = tap(device), set(), time.monotonic() + 7
    while time.monotonic() < end:
        frame = frames.recv(100)
        if frame[12:14] == b"\x08\x00" and frame[23] == socket.IPPROTO_TCP and int.from_bytes(frame[36:38]) == PORT:
            seen.add(int.from_bytes(frame[34:36]))
    print(json.dumps(list(seen)))


def down_packet(sender: int) -> bytes:
    return struct.pack("!BBBBIIIII", 0x20, 0x40, 3, 24, sender, 0, 300_000, 300_000, 0)


def watcher(action: str, victim: str, router: str) -> None:
    """Asks a peer every 10 ms. After 30 ms of silence it takes the peer's next hop, or says "down" in its name."""
    frames, hellos = tap("eth0"), socket.socket(type=socket.SOCK_DGRAM)
    forged = socket.socket(type=socket.SOCK_DGRAM)
    forged.setsockopt(socket.IPPROTO_IP, socket.IP_TRANSPARENT, 1)
    forged.setsockopt(socket.IPPROTO_IP, socket.IP_TTL, 255)
    forged.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    forged.bind((victim, 63784))
    mac, address = frames.getsockname()[4], socket.inet_aton(victim)
    claim = b"\xff" * 6 + mac + b"\x08\x06\0\1\x08\0\6\4\0\1" + mac + address + bytes(6) + address
    missed = 0
    while True:
        if missed == 3:
            frames.send(claim) if action == "take" else forged.sendto(down_packet(DISCRIMINATOR), (router, 3784))
            print("accused", flush=True)
        hellos.sendto(down_packet(1), (victim, 4784))
        missed += 1
        end = time.monotonic() + 0.01
        while select.select([frames], [], [], max(0, end - time.monotonic()))[0]:
            frame = frames.recv(100)
            if frame[26:30] == address and frame[36:38] == (4784).to_bytes(2):
                missed = 0


if __name__ == "__main__":
    globals()[sys.argv[1]](*sys.argv[2:])
