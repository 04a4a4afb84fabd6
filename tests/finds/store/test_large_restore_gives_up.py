"""K2. `hover restore` had 5 s whatever the backup's size, and its copies had no id, so each could be committed. A
stand-in for a controller is busy with a backup of 10 MiB for 6 s."""

import json
import ssl
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from operator_kit import Plane

RESTORED = {"version": {"epoch": 1, "counter": 1}, "source": "backup", "silent_balancers": []}


def test_it_waits_and_its_copies_share_an_id(tmp_path):
    arrivals = []

    class Busy(BaseHTTPRequestHandler):
        def do_POST(self):
            request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            arrivals.append((time.monotonic(), request.get("request_id")))
            is_done = arrivals[-1][0] > arrivals[0][0] + 6
            body = json.dumps(RESTORED if is_done else {"error": "busy"}).encode()
            self.send_response(200 if is_done else 503)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    with Plane(tmp_path) as plane, ThreadingHTTPServer((plane.addresses[0], 6082), Busy) as server:
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(tmp_path / "keys/controller.crt", tmp_path / "keys/controller.key")
        server.socket = tls.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        (tmp_path / "backup").write_text(json.dumps({"format": 2, "data": "A" * (10 << 20)}))
        done = plane.cli("restore", tmp_path / "backup")
        server.shutdown()
    ids = {name for _, name in arrivals}
    assert done.returncode == 0 and len(ids) == 1 and None not in ids, f"BROKEN: {ids} {done.stderr}"
