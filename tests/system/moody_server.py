"""An echo server that waits for connections in the way that its argument names, and logs each that it accepts."""

import os
import select
import socket
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path

style, folder = sys.argv[1], Path(sys.argv[2])
node = os.environ["HOVER_NODE"]
listener = socket.create_server(("::", int(os.environ["HOVER_PORT"])), family=socket.AF_INET6, dualstack_ipv6=True,
                                backlog=512)
poller = select.epoll() if style == "epoll" else select.poll()
poller.register(listener, select.POLLIN)
(folder / f"{node}.pid").write_text(str(os.getpid()))


def serve(connection):
    with connection, suppress(OSError):
        while connection.recv(999):
            connection.sendall(node.encode())


with open(folder / f"{node}.log", "a", buffering=1) as log:
    while True:
        if style == "slow":
            time.sleep(0.3)
        elif style != "accept":
            poller.poll()
        accepted, caller = listener.accept()
        print(caller[0], file=log)
        threading.Thread(target=serve, args=(accepted,), daemon=True).start()
