"""A real Prometheus scrapes a fleet, and answers each of the dashboard's queries. Connections end in every way."""

import json
import shlex
import subprocess
import sys

import pytest

from conftest import ROOT, eventually

SERVER = """
import os, socket, struct
listener = socket.create_server(("::", int(os.environ["HOVER_PORT"])), family=socket.AF_INET6, dualstack_ipv6=True)
while True:
    client, _ = listener.accept()
    try:
        how = client.recv(99)
        if how not in (b"", b"hung_up"):
            client.sendall(b"ok")
            client.recv(99)
    except OSError:
        how = b""
    if how == b"server_reset":
        client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    client.close()
"""
CLIENT = """
import contextlib, os, socket, struct, sys
for how in sys.argv[1:]:
    call = socket.create_connection((os.environ["HOVER_VIP4"], int(os.environ["HOVER_PORT"])), 20)
    call.sendall(how.encode())
    call.recv(99)
    if how.startswith("server"):
        call.sendall(b"now")
        with contextlib.suppress(ConnectionResetError):
            call.recv(99)
    if how == "client_reset":
        call.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    call.close()
"""
ENDINGS = {"client_closed": 1, "client_reset": 2, "server_closed": 3, "server_reset": 4, "hung_up": 5}


@pytest.mark.slow
def test_each_query_has_an_answer_and_closes_are_counted_by_cause(lab, tmp_path):
    fleet = lab(balancers=1, backends=1, serve=f"exec {sys.executable} -c {shlex.quote(SERVER)}")
    targets = [f"{fleet.address(node)}:6083" for node in ("control:0", "balancer:0", "backend:0")]
    config = tmp_path / "prometheus.yml"
    config.write_text(json.dumps({"scrape_configs": [
        {"job_name": "windhover", "scrape_interval": "1s", "static_configs": [{"targets": targets}]}]}))
    fleet.popen("operator", "prometheus", f"--config.file={config}", f"--storage.tsdb.path={tmp_path}/data",
                "--web.listen-address=127.0.0.1:9090", stderr=subprocess.DEVNULL)

    def ask(query):
        query = query.replace("$__rate_interval", "1m").replace("$service", ".+")
        text = fleet.exec("operator", "curl", "-sf", "--data-urlencode", f"query={query}",
                          "http://127.0.0.1:9090/api/v1/query", check=False).stdout
        return json.loads(text)["data"]["result"] if text else []

    def closed():
        return {one["metric"]["cause"]: int(one["value"][1])
                for one in ask('hover_gate_service_closed_connections_total{service="default"} > 0')}

    eventually(lambda: len(ask("count_over_time(up[1m]) >= 2")) == len(targets), 40)
    fleet.exec("phone", sys.executable, "-c", CLIENT, *(how for how, count in ENDINGS.items() for _ in range(count)))
    eventually(lambda: closed().items() >= ENDINGS.items())
    panels = json.loads((ROOT / "packaging/dashboard.json").read_text())["panels"]
    answers = {panel["title"]: [ask(one["expr"]) for one in panel.get("targets", [])] for panel in panels}
    assert not [title for title, results in answers.items() if not all(results)]
    assert float(answers["Servers that end the most connections"][0][0]["value"][1]) > 0
