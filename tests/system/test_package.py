"""The Debian package and `cmake --install`."""

import os
import re
import subprocess

import pytest

from conftest import BIN, ROOT

ROLES = ("balancer", "gate", "controller")


def run(*command, **options):
    return subprocess.run(command, check=True, text=True, stdout=subprocess.PIPE, **options).stdout


@pytest.fixture(params=["package", "install"])
def installed(request, tmp_path):
    """Where the files are, and the prefix under which they believe they are."""
    if request.param == "install":
        run("cmake", "--install", BIN.parent, "--prefix", tmp_path / "opt")
        return tmp_path / "opt", tmp_path / "opt"
    run("cpack", "--config", BIN.parent / "CPackConfig.cmake", "-B", tmp_path)
    package = next(tmp_path.glob("windhover_*.deb"))
    assert "libsodium" in run("dpkg-deb", "--field", package, "Depends")
    run("dpkg-deb", "--extract", package, tmp_path / "root")
    return tmp_path / "root/usr", "/usr"


def test_what_is_installed_works_without_the_checkout(installed, tmp_path):
    files, prefix = installed
    checkout = re.compile(rb"(?<![\w.])" + re.escape(f"{ROOT}/".encode()))  # Even /src, which is not ./src.
    assert [path for path in files.rglob("*") if path.is_file() and checkout.search(path.read_bytes())] == []

    hover = files / "bin/hover"
    run(hover, "init", "--dir", tmp_path / "fleet", "--ipv4", "192.0.2.1", "--ports", "1", "--controllers", "127.0.0.1",
        "--balancers", "127.0.0.2")
    (tmp_path / "fleet/fleet.toml").write_bytes((files / "share/doc/windhover/examples/fleet.toml").read_bytes())
    run(hover, "keys", "certificate", "--config", tmp_path / "fleet/fleet.toml")

    units = files / "lib/systemd/system"
    for role in ROLES:
        unit = units / f"windhover-{role}.service"
        assert f"ExecStart={prefix}/bin/hover {role} " in unit.read_text()
        unit.write_text(unit.read_text().replace(f"={prefix}/bin/hover", f"={hover}"))
        # Only a controller needs its disk in order to start, and systemd makes a private /var/tmp there each time.
        settings = "".join(path.read_text() for path in [unit, *units.glob("windhover-.service.d/*")])
        assert role == "controller" or not re.search("^(PrivateTmp|DynamicUser)=", settings, re.M)
        environment = {**os.environ, "SYSTEMD_UNIT_PATH": f"{units}:"}
        assert run("systemd-analyze", "verify", "--man=no", unit, env=environment, stderr=subprocess.STDOUT) == ""
        audit = run("systemd-analyze", "security", "--offline=yes", unit, env=environment)
        assert float(re.search(r"exposure level for \S+ ([\d.]+)", audit)[1]) < 3
