"""B7. Hosts stall for seconds during a deploy, as the machines of the largest runs did. Their kernels go on, with the
tables that they had. A draining backend may then take a phone only if the drain's answer said that it might."""

import collections
import json
import random
import threading
import time

import pytest
from routed_kit import IPV4, PHONES, PORT, ask, fleet  # noqa: F401

SECONDS = 40


@pytest.mark.apart
def test_a_drain_that_is_said_to_be_in_force_is(fleet):  # noqa: F811
    fleet.start(backends=4, balancers=2)
    for host in fleet.backends:
        fleet.echo(host)
    fleet.join(*fleet.backends)
    fleet.await_service(fleet.backends)
    end, calls, drains = time.monotonic() + SECONDS, [], []

    def stall(role, host):
        draw = random.Random(host)
        while time.monotonic() < end:
            seconds = draw.choice([0.2, 0.5, 1, 4]) * draw.uniform(0.7, 1.3)
            fleet.sh(host, f"pid=$(cat /run/{role}.pid); kill -STOP $pid; sleep {seconds}; kill -CONT $pid")
            time.sleep(draw.uniform(0, 0.5))

    def dial():
        while time.monotonic() < end:
            for phone in fleet.sockets(PHONES, 20):
                phone.settimeout(0.2)
                calls.append((time.monotonic(), ask(phone, lambda: phone.connect((IPV4, PORT))), time.monotonic()))
                phone.close()
                time.sleep(0.01)

    def deploy(host):
        while time.monotonic() < end:
            answer = json.loads(fleet.say(f"backend drain {host} --force --json 2> /dev/null", check=False))
            answered = time.monotonic()
            time.sleep(0.7)
            drains.append((host, answered, time.monotonic(), answer))
            fleet.say(f"backend undrain {host}")
            time.sleep(0.7)

    work = [(stall, "balancer", fleet.balancers[0]), *[(dial,)] * 8]
    for host in fleet.backends[1:]:
        work += [(stall, "gate", host), (deploy, host)]
    threads = [threading.Thread(target=function, args=arguments) for function, *arguments in work]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()

    made, taken = collections.Counter(), collections.Counter()
    for host, since, until, answer in drains:
        kind = "in doubt" if answer["balancers_behind"] else "steered round" if answer["unconfirmed"] else "confirmed"
        made[kind] += 1
        taken[kind] += sum(server == host and since < began and ended < until for began, server, ended in calls)
    print(f"{len(calls)} calls; drains: {dict(made)}; calls that they took: {dict(taken)}")
    assert made.total() - made["in doubt"] >= 5 and sum(server in fleet.backends for _, server, _ in calls) > 200
    assert taken.total() == taken["in doubt"], f"BROKEN: {taken}"
