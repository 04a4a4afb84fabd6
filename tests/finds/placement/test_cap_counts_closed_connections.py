"""N12, C1: a cap turns clients away, and resets some, while the backend holds a small fraction of it.

24 clients fetch from nginx, one connection after another, so at most 24 are ever open. The cap is 100. The gate
gives back the places of closed connections only once in 100 ms, so the cap is also a limit on the rate of connections.
In the control, the cap is 100,000.
"""

import json
import sys
import time

from routed_kit import TRIGGER

CLIENTS = """
import collections, json, os, socket, time
from concurrent.futures import ThreadPoolExecutor
def fetch():
    began = time.monotonic()
    late = None
    try:
        with socket.create_connection((os.environ["HOVER_VIP4"], 5222), 20) as link:
            late = time.monotonic() - began > 0.9
            link.sendall(b"GET / HTTP/1.0\\r\\n\\r\\n")
            assert b"200 OK" in link.makefile("rb").read()
    except ConnectionError:
        return "reset in connect" if late is None else "reset after connect"
    return "late" if late else "served"
def client(ends_at):
    fates = collections.Counter()
    while time.monotonic() < ends_at:
        fates[fetch()] += 1
    return fates
with ThreadPoolExecutor(24) as pool:
    print(json.dumps(sum(pool.map(client, [time.monotonic() + 10] * 24), collections.Counter())))
"""


@TRIGGER
def test_24_clients_are_served_under_a_cap_of_100(lab, tmp_path, trigger):
    (tmp_path / "nginx.conf").write_text(
        f"daemon off; master_process off; pid {tmp_path}/pid; error_log stderr; events {{}} "
        "http { access_log off; server { listen 5222; listen [::]:5222; return 200 ok; } }")
    site = lab(backends=1, rtt_ms=4, serve=f"exec nginx -e stderr -c {tmp_path}/nginx.conf")
    site.hover("backend", "add", site.address("backend:0"), "--max-connections", 100 if trigger else 100_000)
    time.sleep(1)
    print(fates := json.loads(site.exec("phone", sys.executable, "-Sc", CLIENTS).stdout))
    assert list(fates) == ["served"]
