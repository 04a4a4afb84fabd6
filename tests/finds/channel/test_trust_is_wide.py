"""What a rotation of keys or of the certificate leaves valid."""

import tomllib

from known import known_issue
from operator_kit import Plane


@known_issue("Trust")
def test_a_replaced_certificate_no_longer_opens_etcd(tmp_path):
    with Plane(tmp_path) as plane:
        plane.bootstrap()
        names = ["keys/controller.crt", "keys/controller.key"]
        old = [(tmp_path / name).read_bytes() for name in names]
        plane.hover("keys", "certificate")
        plane.copy(*names)
        plane.restart_on(plane.program)
        for name, content in zip(names, old):
            (tmp_path / name).write_bytes(content)
        assert not plane.etcd(0, "kv/range", {"key": "AA=="})


@known_issue("Trust")
def test_a_rotation_replaces_every_key_of_a_node(tmp_path):
    with Plane(tmp_path) as plane:
        old = tomllib.loads((tmp_path / "keys/node.toml").read_text())
        for step in "add", "use", "retire":
            plane.hover("keys", step)
        new = tomllib.loads((tmp_path / "keys/node.toml").read_text())
        assert [name for name in old if old[name] == new[name]] == []
