"""Phones that dial again as soon as they are reset. Each line of input is a command, and is answered with JSON.

    dial N    opens N more connections
    speak     the phones with odd numbers say something
    report    nothing

The answer says which server each phone has, and lists the resets so far as [monotonic time, phone].
"""

import json
import os
import selectors
import socket
import sys
import time

watch = selectors.DefaultSelector()
phones, servers, resets = {}, {}, []


def speak(number):
    phones[number].sendall(b"hello\n")
    servers[number] = phones[number].recv(99).decode().split()[0]


def dial(number):
    service = os.environ["HOVER_VIP" + "4466"[number % 4]], int(os.environ["HOVER_PORT"])
    phones[number] = socket.create_connection(service, 10)
    speak(number)
    watch.register(phones[number], selectors.EVENT_READ, number)


def obey(command, count=0):
    for _ in range(int(count)):
        dial(len(phones))
    for number in range(1, len(phones), 2) if command == "speak" else []:
        speak(number)
    print(json.dumps({"servers": list(servers.values()), "resets": resets}), flush=True)


watch.register(sys.stdin, selectors.EVENT_READ)
while True:
    for key, _ in watch.select():
        if key.data is None:
            obey(*(sys.stdin.readline().split() or sys.exit()))
            continue
        resets.append([time.monotonic(), key.data])
        watch.unregister(key.fileobj)
        key.fileobj.close()
        dial(key.data)
