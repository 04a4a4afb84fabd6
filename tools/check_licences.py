"""Checks that a BPF program which tells the kernel that it is under the GPL is marked so, with all that it includes."""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

from check_layers import PROJECT_INCLUDE

MARK = "// SPDX-License-Identifier: MIT OR GPL-2.0"
CLAIMS_GPL = re.compile(r'"license"[^;]*"[^"]*GPL')


def parts_of(program: Path, root: Path) -> list[Path]:
    """The program and every header of the project that it includes, however indirectly."""
    parts = [program]
    for part in parts:
        for name in PROJECT_INCLUDE.findall(part.read_text()):
            header = root / name if name.startswith("lab/") else root / "src" / name
            if header not in parts:
                parts.append(header)
    return parts


def violations(root: Path) -> Iterator[str]:
    for program in sorted([*root.glob("src/**/*.bpf.cpp"), *root.glob("lab/**/*.bpf.cpp")]):
        if not CLAIMS_GPL.search(program.read_text()):
            continue
        for part in parts_of(program, root):
            if not part.read_text().startswith(MARK + "\n"):
                yield f"{part}:1: it is compiled into {program.name}, so its first line must be: {MARK}"


if __name__ == "__main__":
    sys.exit("\n".join(violations(Path(__file__).resolve().parents[1])) or None)
