"""H5, N9: the gate takes an interim HTTP answer (1xx) for the final one, against RFC 9110, section 15.2.

The server is Node's. It sends 103 Early Hints before the 200 of its ready check, and 102 Processing before the 200 of
its drain hook. The backend then never gets a client, and the hook is posted again each second for the whole drain.
So it is if the server sends its 202 at once, and ends the body only later. In the controls, it sends only a whole 200.
"""

import time

import pytest

from routed_kit import TRIGGER, A, fleet  # noqa: F401


SERVER = """
const interim = process.argv[2] === "True";
require("http").createServer((request, response) => {
  if (request.method === "POST") console.log("told");
  if (interim && request.method === "POST") response.writeProcessing();
  if (interim && request.method === "GET") response.writeEarlyHints({link: "</a.css>; rel=preload; as=style"});
  if (process.argv[2] === "slow" && request.method === "POST") {
    response.writeHead(202).flushHeaders();
    return setTimeout(() => response.end("all have left"), 5000);
  }
  response.end("ok");
}).listen(5222);
"""


def start(fleet, option, trigger):  # noqa: F811
    fleet.start(backends=1, gate_options=f"{option} http://127.0.0.1:5222/")
    fleet.write("/mnt/server.js", SERVER)
    fleet.spawn(A, f"node /mnt/server.js {trigger}")
    fleet.await_port(A, 5222)
    assert fleet.sh(A, "curl -sS -w ' %{http_code}' http://127.0.0.1:5222/") == "ok 200"
    fleet.say(f"backend add {A}")
    time.sleep(4)


@TRIGGER
def test_a_ready_check_passes_by_its_final_status(fleet, trigger):  # noqa: F811
    start(fleet, "--ready-check", trigger)
    assert fleet.members()[A]["health"] == "up", fleet.log(A)


@TRIGGER
@pytest.mark.parametrize("habit", [True, "slow"], ids=["interim", "slow-body"])
def test_a_drain_is_posted_once(fleet, habit, trigger):  # noqa: F811
    start(fleet, "--on-drain", trigger and habit)
    fleet.say(f"backend drain {A} --force")
    time.sleep(8)
    assert fleet.read(f"/mnt/{A}/server.log").count("told") == 1, fleet.log(A)
