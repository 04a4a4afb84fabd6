"""A13. The log must name each of the last 10,000 changes, and a request that finds the set as it asked "still makes a
version and a line in the log". Trigger: requests arrive together, and so share a commit. Those that have no difference
to show are then left out, among them ones that cut a service's removal from an hour to ten minutes. In the control the
same requests go one at a time. No fault."""

from concurrent.futures import ThreadPoolExecutor

from plane_kit import CASES, fleet
COUNT = 24


@CASES
def test_every_acknowledged_change_is_in_the_log(tmp_path, trigger):
    with fleet(tmp_path) as plane:
        names = [f"s{number}" for number in range(COUNT)]
        for number, name in enumerate(names):
            plane.post({"op": "add_service", "service": name, "ipv4": f"192.0.2.{10 + number}", "ports": [443],
                        "pool": name})
            plane.post({"op": "remove_service", "service": name, "deadline_s": 3600})
        before = len(plane.read("/v1/log?limit=10000")["log"])

        with ThreadPoolExecutor(8 if trigger else 1) as pool:
            list(pool.map(lambda name: plane.must("service", "remove", name, "--deadline-s", 600), names))

        logged = len(plane.read("/v1/log?limit=10000")["log"]) - before
        assert logged == COUNT, f"BROKEN: {COUNT} deadlines were shortened, and the log shows {logged} of them"


@CASES
def test_refused_requests_do_not_empty_the_log(tmp_path, trigger):
    """Trigger: a script asks 10,000 times to drain an unknown backend, and gets 404. The control asks 100 times."""
    with fleet(tmp_path) as plane:
        known, unknown = plane.backends(2)
        plane.must("backend", "add", known)

        def ask(times):
            link = plane.connect(0)
            for _ in range(times):
                assert plane.ask(0, "/v1/changes", {"op": "drain", "backends": [unknown]}, connection=link)[0] == 404

        with ThreadPoolExecutor(20) as pool:
            list(pool.map(ask, 20 * [500 if trigger else 5]))
        logged = [entry["op"] for entry in plane.read("/v1/log?limit=10000")["log"]]
        assert "add" in logged, f"BROKEN: the fleet's last change is not in the log, which has only {logged}"
