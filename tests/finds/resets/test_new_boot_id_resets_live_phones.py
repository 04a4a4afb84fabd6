"""C1. A gate was restarted in its server's network namespace, but saw another boot id, as it does in a container that
is given one of its own. Its heirs took that for a reboot, and reset every connection, though all of them worked."""

import time
import uuid

import pytest
from conftest import BIN, eventually
from resets_kit import Phones, address, addresses, gate_metric, server


@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_gates_restart_resets_nobody(lab, tmp_path, trigger):
    """The control's container is shown the host's own boot id."""
    lab = lab(backends=1, spare_backends=2, serve=server())
    phones = Phones(lab)
    phones.dial(20)
    lab.hover("backend", "add", *addresses(1, 2), "--wait")
    eventually(lambda: gate_metric(lab, 0, "heirs") == 2)

    real, shown = "/proc/sys/kernel/random/boot_id", tmp_path / "boot_id"
    shown.write_text(f"{uuid.uuid4()}\n" if trigger else open(real).read())
    gate = lab.sh("backend:0", f"pgrep -af '^[^ ]*hover gate .*{address(0)} '").split()[2:]
    lab.do("stop", "gate:0")
    eventually(lambda: not lab.sh("backend:0", "ss -Huln sport = 6081"))
    lab.popen("backend:0", "unshare", "--mount", "--propagation", "private", "sh", "-c",
              f'mount --bind {shown} {real} && exec "$@"', "-", BIN / "hover", *gate)
    eventually(lambda: gate_metric(lab, 0, "connections"))
    time.sleep(10)
    print("the server still holds", gate_metric(lab, 0, "connections"))
    assert len(phones.resets()) == 0
