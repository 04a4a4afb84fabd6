"""D3: a drain's deadline "counts from the first request". Trigger: the controller answers 503 for 2 s, and the command
tries again by itself. Each try must say how long ago the first was. The controller here is a stand-in."""

import json
import ssl
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from operator_kit import CASES, Plane


@CASES
def test_a_commands_own_retry_says_how_long_it_has_waited(tmp_path, trigger):
    tries = []

    class StandIn(BaseHTTPRequestHandler):
        def answer(self, status, body):
            self.send_response(status)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def do_GET(self):
            self.answer(200, b"{}")

        def do_POST(self):
            arrived = time.monotonic()
            tries.append({**json.loads(self.rfile.read(int(self.headers["Content-Length"]))), "arrived": arrived})
            self.answer(503 if trigger and arrived - tries[0]["arrived"] < 2 else 200,
                        b'{"error": "no quorum", "balancers_behind": []}')

    with Plane(tmp_path) as plane, ThreadingHTTPServer((plane.addresses[0], 6082), StandIn) as server:
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(tmp_path / "keys/controller.crt", tmp_path / "keys/controller.key")
        server.socket = tls.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        plane.hover("backend", "drain", "127.0.100.1", "--json")
        server.shutdown()

    assert len({each["request_id"] for each in tries}) == 1
    took_ms = 1000 * (tries[-1]["arrived"] - tries[0]["arrived"])
    assert tries[-1]["waited_ms"] > took_ms - 1000, f"BROKEN: after {took_ms:.0f} ms it sent {tries[-1]}"
