#!/usr/bin/python3
"""Stands in for systemctl on a test host, which has no init.

It runs the installed unit's own commands, with its environment files, folders, user and capabilities. It applies none
of the unit's other confinement, and restarts nothing by itself.
"""

import os
import select
import shlex
import shutil
import signal
import subprocess
import sys
from collections import defaultdict
from pathlib import Path
from string import Template

UNITS = Path("/lib/systemd/system")


def read_unit(name):
    unit = defaultdict(list)
    drop_ins = [*UNITS.glob(name.split("-")[0] + "-.service.d/*.conf"),
                *Path("/etc/systemd/system").glob(f"{name}.service.d/*.conf")]
    for path in [UNITS / f"{name}.service", *drop_ins]:
        for key, _, value in (line.partition("=") for line in path.read_text().splitlines()):
            unit[key].append(value)
    return unit


def read_environment(unit):
    environment = {"PATH": "/usr/sbin:/usr/bin"}
    for name in unit["EnvironmentFile"]:
        if not name.startswith("-") or os.path.exists(name[1:]):
            lines = Path(name.lstrip("-")).read_text().splitlines()
            environment.update(line.split("=", 1) for line in lines if line and not line.startswith("#"))
    return environment


def command_of(line, unit, environment):
    words = shlex.split(Template(line.lstrip("-+")).substitute(defaultdict(str, environment)))
    if line.lstrip("-").startswith("+") or not unit["User"]:
        return words

    def capabilities(key):
        return ",".join(["-all", *("+" + name[4:].lower() for name in " ".join(unit[key]).split())])

    user, ambient = unit["User"][0], capabilities("AmbientCapabilities")
    return ["setpriv", f"--reuid={user}", f"--regid={user}", "--init-groups", "--no-new-privs", f"--inh-caps={ambient}",
            f"--ambient-caps={ambient}", f"--bounding-set={capabilities('CapabilityBoundingSet')}", *words]


def start(name):
    unit = read_unit(name)
    environment = read_environment(unit)
    for key, parent in ("StateDirectory", "/var/lib"), ("RuntimeDirectory", "/run"):
        for folder in unit[key]:
            Path(parent, folder).mkdir(mode=0o700, exist_ok=True)
            shutil.chown(Path(parent, folder), unit["User"][0])
    with open(f"/run/{name}.log", "a") as log:
        options = dict(env=environment, cwd="/", stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        for line in unit["ExecStartPre"]:
            subprocess.run(command_of(line, unit, environment), check=not line.startswith("-"), **options)
        main = subprocess.Popen(command_of(unit["ExecStart"][0], unit, environment), start_new_session=True, **options)
        Path(f"/run/{name}.main").write_text(f"{main.pid}\n")
        for line in unit["ExecStartPost"]:
            subprocess.run(command_of(line, unit, environment), check=True, **options)


def send(name, number):
    """Returns a descriptor that becomes readable when the process has gone."""
    process = os.pidfd_open(int(Path(f"/run/{name}.main").read_text()))
    signal.pidfd_send_signal(process, number)
    return process


def stop(name):
    try:
        assert select.select([send(name, signal.SIGTERM)], [], [], 30)[0], f"{name} does not stop"
    except (FileNotFoundError, ProcessLookupError):
        pass  # It was not running.


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["start", name] | ["enable", "--now", name]:
            start(name)
        case ["stop", name] | ["disable", "--now", name] | ["mask", name]:
            stop(name)
        case ["restart", name]:
            stop(name)
            start(name)
        case ["kill", "-s", which, name]:
            send(name, signal.Signals["SIG" + which])
        case ["--quiet", "is-active", *names]:
            sys.exit(0 if any(Path(f"/run/{name}.main").exists() for name in names) else 3)
        case _:
            sys.exit(f"systemctl {sys.argv[1:]} is not imitated")
