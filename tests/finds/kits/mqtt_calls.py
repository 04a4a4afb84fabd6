"""`mqtt_calls.py COUNT PATIENCE_S ADDRESS...` makes COUNT short MQTT calls to each address, and prints their fates."""

import collections
import json
import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor

GREETING = b"\x10\x0c\0\4MQTT\4\2\0\0\0\0", b"\x20\2\0\0"
PING = b"\xc0\0", b"\xd0\0"


def call(address):
    connected = False
    try:
        with socket.create_connection((address, 1883), float(sys.argv[2])) as phone:
            connected = True
            for question, answer in [GREETING] + [PING] * 10:
                phone.sendall(question)
                if phone.recv(len(answer)) != answer:
                    return "closed"
                time.sleep(0.1)
        return "works"
    except TimeoutError:
        return "hangs" if connected else "cannot connect"
    except OSError as error:
        return error.strerror


addresses = sys.argv[3:] * int(sys.argv[1])
with ThreadPoolExecutor(len(addresses)) as pool:
    print(json.dumps(collections.Counter(pool.map(call, addresses))))
