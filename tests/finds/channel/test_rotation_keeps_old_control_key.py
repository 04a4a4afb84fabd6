"""K4, S3: `hover keys retire` is "Step 3: refuse the old keys".
Trigger: `hover keys use` fails between its two files, and is run again. Every later step reports success, but `retire`
keeps the old control key and throws the new one away. A node with the keys from before the rotation is still heard.
"""

import shutil

from operator_kit import CASES, Plane, within


@CASES
def test_a_rotation_that_is_interrupted_and_run_again_retires_the_old_key(tmp_path, trigger):
    with Plane(tmp_path) as plane:
        plane.bootstrap()
        keys = plane.folder / "keys"
        shutil.copy(keys / "node.toml", tmp_path / "leaked.toml")
        for step in "add", "use", "retire":
            if trigger and step == "use":
                (keys / "node.toml.new").mkdir()  # Stands for a full disk, or a signal between the two files.
                plane.cli("keys", step)
                (keys / "node.toml.new").rmdir()
            plane.hover("keys", step)
            plane.copy("keys/node.toml", "keys/signing.toml")
            plane.reload()

        shutil.copy(tmp_path / "leaked.toml", plane.folder / "nodes/keys/node.toml")
        plane.start_balancers()
        heard = within(5, lambda: plane.read("/v1/status")["balancers"][0]["up"])
        assert not heard, "BROKEN: after the rotation, the controllers take messages under the old control key"
