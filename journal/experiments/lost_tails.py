"""Streams that end, through gates that keep failing, with a capture at both ends. See ../lost-tails.md.

Usage: lost_tails.py HOVER_LAB FOLDER ENGINE SECONDS SEED close|abort    runs it, and lists the streams that did not end
       lost_tails.py trace FOLDER PORT                                   prints one stream's packets and sockets
"""

import asyncio
import json
import os
import random
import resource
import socket
import struct
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any, TextIO

BACKENDS = 3
STREAMS_PER_S = 60  # From each of the two kinds of phone.
PATIENCE_S = {"close": 125, "abort": 30}
FIRST_PORT = {"phone": 10_000, "phone-no-timestamps": 35_000}
RECORD = struct.Struct("d100s")

Bursts = list[tuple[float, int]]  # A pause, and then a write of that size.


def draw_bursts(draw: random.Random) -> Bursts:
    paced = [(draw.uniform(0, 0.4), draw.choice([1, 100, 1400, 12_000])) for _ in range(draw.randrange(5, 60))]
    return draw.choice([paced, paced, [(draw.choice([0, 1.5]), draw.randrange(1, 600_000))]])


async def play(log: TextIO, port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, bursts: Bursts,
               ending: str, deaf_s: int) -> None:
    """Writes, and then aborts, or reads to the end with or without a FIN of its own."""
    got, outcome = 0, "ended"

    async def read() -> None:
        nonlocal got
        await asyncio.sleep(deaf_s)
        while data := await reader.read(1 << 18):
            got += len(data)

    reading = asyncio.create_task(read())
    try:
        for pause, size in bursts:
            await asyncio.sleep(pause)
            writer.write(bytes(size))
            await writer.drain()
        if ending == "abort":
            reading.cancel()
            writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            writer.transport.abort()
        else:
            if ending == "close":
                writer.write_eof()
            await reading
            writer.close()
    except OSError as error:
        outcome = type(error).__name__
    print(port, outcome, got, f"{time.monotonic():.3f}", file=log, flush=True)


async def serve(folder: Path) -> None:
    log = open(folder / f"{os.environ['HOVER_NODE']}.ends", "w")

    async def answer(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        bursts, ending = json.loads(await reader.readline())
        writer.write(b"\n")
        await play(log, writer.get_extra_info("peername")[1], reader, writer, bursts, ending, 0)

    await (await asyncio.start_server(answer, "0.0.0.0", int(os.environ["HOVER_PORT"]), backlog=4096)).serve_forever()


async def dial(folder: Path, seconds: str, seed: str, ending: str) -> None:
    node = os.environ["HOVER_NODE"]
    draw = random.Random(f"{seed} {node}")
    log, due = open(folder / f"{node}.ends", "w"), open(folder / f"{node}.due", "w")

    async def stream(port: int, own: Bursts, servers: Bursts, deaf_s: int) -> None:
        reader, writer = await asyncio.open_connection(os.environ["HOVER_VIP4"], int(os.environ["HOVER_PORT"]),
                                                       local_addr=("0.0.0.0", port))
        writer.write(json.dumps([servers, ending]).encode() + b"\n")
        await reader.readline()
        print(port, *(sum(size for _, size in bursts) for bursts in (servers, own)), file=due, flush=True)
        await play(log, port, reader, writer, own, "hold" if ending == "abort" else ending, deaf_s)

    streams = []
    for number in range(int(seconds) * STREAMS_PER_S):
        manners: list[tuple[Bursts, Bursts]] = [
            ([], draw_bursts(draw)), ([], draw_bursts(draw)), (draw_bursts(draw), [])]
        parts = draw.choice(manners)
        if ending == "abort":
            parts = [], [*draw_bursts(draw), (draw.choice([0, 1]), 0)]
        streams.append(asyncio.create_task(stream(FIRST_PORT[node] + number, *parts, draw.choice([0, 0, 0, 3]))))
        await asyncio.sleep(1 / STREAMS_PER_S)
    await asyncio.wait(streams, timeout=PATIENCE_S[ending])
    os._exit(0)


def capture(folder: Path, device: str) -> None:
    tap = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(3))
    tap.setsockopt(socket.SOL_SOCKET, 33, 1 << 28)  # SO_RCVBUFFORCE
    tap.setsockopt(socket.SOL_SOCKET, 35, 1)  # SO_TIMESTAMPNS
    tap.bind((device, 3))
    offset = time.time() - time.monotonic()
    with open(folder / f"{os.environ['HOVER_NODE']}.packets", "wb", buffering=0) as file, suppress(OSError):
        while True:
            data, [(_, _, stamp)], _, _ = tap.recvmsg(100, 64)
            whole, nanoseconds = struct.unpack("qq", stamp)
            file.write(RECORD.pack(whole + nanoseconds / 1e9 - offset, data))


def watch_sockets(folder: Path) -> None:
    with open(folder / f"{os.environ['HOVER_NODE']}.sockets", "w") as file:
        while True:
            for line in subprocess.check_output(["ss", "-tnoiOH", "exclude", "time-wait"], text=True).splitlines():
                print(f"{time.monotonic():.3f}", *line.split(), file=file)
            time.sleep(2)


def run(program: str, folder: Path, engine: str, seconds: str, seed: str, ending: str) -> None:
    def lab(verb: str, *words: str) -> list[str]:
        return [program, verb, "--dir", str(folder / "lab"), *words]

    def part(name: str, *words: str) -> list[str]:
        return [sys.executable, os.path.abspath(__file__), name, str(folder), *words]

    def harry(backend: int) -> None:
        draw, gate = random.Random(f"{seed} {backend}"), f"gate:{backend}"
        until = time.monotonic() + int(seconds)
        while time.monotonic() < until:
            time.sleep(draw.uniform(1.5, 4))
            action, disk = draw.choice(["kill", "kill", "stop", "stop", "pause"]), draw.choice(["kept", "old", "empty"])
            began, length = time.monotonic(), round(draw.choice([0.01, draw.uniform(0.1, 4), draw.uniform(0.1, 4)]), 2)
            subprocess.run(lab("do", action, gate, *[f"for_s={length}"] * (action == "pause")), check=True)
            time.sleep(length)
            if action != "pause":
                subprocess.run(lab("do", "start", gate, f"disk={disk}"), check=True)
            with open(folder / f"backend:{backend}.faults", "a") as file:
                print(f"{began:.3f} GATE {action}\n{time.monotonic():.3f} GATE back, {disk}", file=file)

    folder.mkdir()
    backends = [f"backend:{index}" for index in range(BACKENDS)]
    subprocess.run(lab("up", "--balancers=2", f"--backends={BACKENDS}", f"--engine={engine}",
                       "--serve", "exec " + " ".join(part("serve"))), check=True)
    try:
        for node in *backends, *FIRST_PORT:
            subprocess.Popen(lab("exec", node, "--", *part("capture", "wan0" if node in FIRST_PORT else "hover0")))
            subprocess.Popen(lab("exec", node, "--", *part("watch_sockets")))
        phones = [subprocess.Popen(lab("exec", node, "--", *part("dial", seconds, seed, ending)))
                  for node in FIRST_PORT]
        with ThreadPoolExecutor() as pool:
            list(pool.map(harry, range(BACKENDS)))
        for each in phones:
            each.wait()
        for node in *backends, *FIRST_PORT:
            counts = subprocess.check_output(lab("exec", node, "--", "nstat", "-as", "*Abort*", "*PAWS*"), text=True)
            print(node, *(" ".join(line.split()[:2]) for line in counts.splitlines()[1:]))
    finally:
        subprocess.run(lab("down"))
    (judge_aborts if ending == "abort" else judge)(folder)


def rows(folder: Path, pattern: str) -> dict[str, list[str]]:
    return {line.split()[0]: line.split()[1:] for path in folder.glob(pattern) for line in open(path)}


def judge_aborts(folder: Path) -> None:
    told, counts = rows(folder, "phone*.ends"), Counter[tuple[str, bool]]()
    for path in folder.glob("backend*.ends"):
        faults = [line.split() for line in open(path.with_suffix(".faults"))]
        for port, (_, _, at) in rows(folder, path.name).items():
            began, back = next(((began, back) for began, back in zip(faults[::2], faults[1::2])
                                if float(began[0]) - 1 < float(at) < float(back[0]) + 1), ([], []))
            when = "clear of any outage"
            if began:
                when = "near a pause" if began[2] == "pause" else f"near a restart, {back[3]}"
            counts[when, port in told] += 1
            if port not in told and counts[when, False] <= 5:
                print("not told:", port, at, when)
    for when in sorted({when for when, _ in counts}):
        print(f"{when}: {counts[when, False]} of {counts[when, False] + counts[when, True]} phones were not told")


def judge(folder: Path) -> None:
    due, ends = rows(folder, "*.due"), (rows(folder, "phone*.ends"), rows(folder, "backend*.ends"))
    lost = [port for port, sizes in due.items()
            if any(end.get(port, [])[:2] != ["ended", size] for end, size in zip(ends, sizes))]
    print(f"{len(lost)} of {len(due)} streams did not end")
    for port in lost[:40]:
        print(port, "due", due[port], "phone", ends[0].get(port), "server", ends[1].get(port))


def trace(folder: Path, port: str) -> None:
    lines: list[tuple[Any, ...]] = []
    first: dict[int, int] = {}
    for path in folder.glob("*.packets"):
        seen = len(lines)
        for at, data in RECORD.iter_unpack(path.read_bytes()):
            source, target, seq, ack, offset, flags, window = struct.unpack_from("!HHIIBBH", data, 20)
            if int(port) in (source, target):
                size = int.from_bytes(data[2:4]) - 20 - offset // 16 * 4
                if flags & 2 and seq:
                    first.setdefault(source, seq)
                lines.append((at, path.stem, source, target, seq, ack, flags, size, window))
        if len(lines) > seen:
            for line in open(path.with_suffix(".sockets")):
                lines += [(float(line.split()[0]), path.stem, line.split(" ", 1)[1].strip())] * (f":{port} " in line)
            if path.with_suffix(".faults").exists():
                lines += [(float(line.split()[0]), line.split(" ", 1)[1].strip())
                          for line in open(path.with_suffix(".faults"))]
    for at, *rest in sorted(lines, key=lambda line: float(line[0])):
        if len(rest) == 8:
            node, source, target, seq, ack, flags, size, window = rest
            rest = [node, "up  " if source == int(port) else "down", "".join(
                name for bit, name in enumerate("FSRPA") if flags >> bit & 1),
                "seq", (seq - first.get(source, 0)) % 2**32, "ack", (ack - first.get(target, 0)) % 2**32, "len", size,
                "win", window]
        print(f"{at:.3f}", *rest)


if __name__ == "__main__":
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    name, where, *words = sys.argv[1:]
    if name in ("serve", "dial"):
        asyncio.run(globals()[name](Path(where), *words))
    elif name in ("capture", "watch_sockets", "trace"):
        globals()[name](Path(where), *words)
    else:
        run(name, Path(where), *words)
