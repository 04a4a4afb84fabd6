"""Checks that the folders of src/ and lab/ depend one way."""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

# A folder may include itself and the folders of earlier rows. Those that share a row know nothing of each other.
LAYERS = [
    ["packet"],
    ["packet/balancer", "packet/gate", "bpf"],
    ["bpf/balancer", "bpf/gate", "fleet"],
    ["control/store"],
    ["balancer", "gate", "control"],
    ["os"],
    ["daemon"],
    ["daemon/balancer", "daemon/gate", "daemon/controller"],
    ["cli"],
    ["lab/scenario"],
    ["lab/fleet"],
    ["lab/check", "lab/rivals"],
    ["lab/quic"],
    ["lab/traffic", "lab/wire"],
    ["lab/bench"],
    ["lab/run"],
    ["lab"],
]
ROW_OF = {folder: row for row, folders in enumerate(LAYERS) for folder in folders}
GENERATED = "embedded"
PROJECT_INCLUDE = re.compile(r'\s*#\s*include\s*"([^"]+)"')


def layer_of(file: Path) -> str:
    """A subfolder that is not a layer counts as part of its parent."""
    folders = [str(folder).removeprefix("src/") for folder in file.parents]
    return next((folder for folder in folders if folder in ROW_OF), folders[0])


def violations(root: Path) -> Iterator[str]:
    for path in sorted([*root.glob("src/**/*.[ch]pp"), *root.glob("lab/**/*.[ch]pp")]):
        folder = layer_of(path.relative_to(root))
        if folder not in ROW_OF:
            yield f"{path}: not in a known layer; move it, or add its folder to LAYERS"
            continue
        allowed = [*(other for other, row in ROW_OF.items() if row < ROW_OF[folder]), folder]
        for number, line in enumerate(path.read_text().splitlines(), start=1):
            include = PROJECT_INCLUDE.match(line)
            if include and layer_of(Path(include[1])) not in [*allowed, GENERATED]:
                yield f'{path}:{number}: includes "{include[1]}", but {folder} may use only {", ".join(allowed)}'


if __name__ == "__main__":
    sys.exit("\n".join(violations(Path(__file__).resolve().parents[1])) or None)
