"""Runs clang-tidy on every source in a build folder's compile_commands.json.

Most of clang-tidy's time goes on library headers, so a folder's sources are checked as one joined file. A source that
this blames for anything, even a private name that clashes with another's, is checked by itself, and that result
stands. The rest are joined and checked again, since a clash can hide other findings.
"""

import argparse
import json
import re
import shlex
import subprocess
import sys
import tempfile
from bisect import bisect_left
from collections import defaultdict
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait
from dataclasses import dataclass
from itertools import accumulate
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
# Each file here has its own entry point, under the same name as the others.
NEVER_JOINED = {ROOT / folder for folder in ("tests/fuzz", "journal/experiments")}
MOST_JOINED = 20
OUTER_NAMESPACE = re.compile(r"^namespace (hover\S*) \{$", re.M)


@dataclass
class Batch:
    """Sources that share a folder, a namespace and compiler flags."""

    sources: list[Path]
    flags: tuple[str, ...]


def read_batches(build: Path) -> list[Batch]:
    """The largest come first, so that none is left to run alone at the end."""
    groups = defaultdict(list)
    for entry in json.loads((build / "compile_commands.json").read_text()):
        source = Path(entry["file"]).resolve()
        if build not in source.parents:
            words = shlex.split(entry["command"])
            place = source if source.parent in NEVER_JOINED else source.parent
            namespace = tuple(OUTER_NAMESPACE.findall(source.read_text()))
            groups[place, namespace, tuple(words[1:words.index("-o")])].append(source)
    batches = [Batch(sources[first:first + MOST_JOINED], flags)
               for (*_, flags), sources in groups.items() for first in range(0, len(sources), MOST_JOINED)]
    return sorted(batches, key=lambda batch: -len(batch.sources))


def findings(source: Path | str, flags: tuple[str, ...]) -> str:
    run = subprocess.run(["clang-tidy-19", "--quiet", source, "--", *flags, "-ferror-limit=0"],
                         capture_output=True, text=True)
    return f"{run.stdout}{run.stderr}{source} failed\n" if run.returncode else ""


def clashes(joined: str, flags: tuple[str, ...]) -> str:
    """The compiler finds these in a fraction of clang-tidy's time."""
    run = subprocess.run(["clang++-19", *flags, "-fsyntax-only", "-w", "-ferror-limit=0", joined],
                         capture_output=True, text=True)
    return run.stderr if run.returncode else ""


def joinable(source: Path) -> str:
    text = source.read_text()
    if source.stem.endswith("_test"):  # Tests name their fixtures alike and export nothing, so each gets a namespace.
        text = OUTER_NAMESPACE.sub(rf"namespace \1::{source.stem} {{", text)
        text = re.sub(r"^\}  // namespace hover.*", "}", text, flags=re.M)
    # A macro directive makes readability-duplicate-include forget what the files before it included.
    return text + "#undef HOVER_NEXT_FILE\n"


def check(batch: Batch, build: Path) -> tuple[str, list[Batch]]:
    """Returns the findings that stand, or the smaller batches that must be checked instead."""
    if len(batch.sources) == 1:
        return findings(batch.sources[0], batch.flags), []
    texts = [joinable(source) for source in batch.sources]
    with tempfile.NamedTemporaryFile("w", suffix=".cpp", dir=build) as joined:
        joined.write("".join(texts))
        joined.flush()
        clashed = clashes(joined.name, batch.flags)
        found = clashed or findings(joined.name, batch.flags)
    last_lines = list(accumulate(text.count("\n") for text in texts))
    # A line is blamed for its own error, or for including a header that does not compile there.
    lines = re.findall(rf"{re.escape(joined.name)}:(\d+):(?:\d+: error|$)", found, flags=re.M)
    if not lines and not clashed:
        return found, []  # Any findings are in headers.
    blamed = {batch.sources[bisect_left(last_lines, int(line))] for line in lines} or set(batch.sources)
    print("checking alone:", *sorted(source.relative_to(ROOT) for source in blamed), flush=True)
    parts = [[source for source in batch.sources if source not in blamed], *([source] for source in blamed)]
    return "", [Batch(part, batch.flags) for part in parts if part]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build", type=Path)
    parser.add_argument("--jobs", type=int, default=1)
    options = parser.parse_args()
    build = options.build.resolve()

    batches = read_batches(build)
    failures = []
    with ThreadPoolExecutor(options.jobs) as pool:
        running = {pool.submit(check, batch, build) for batch in batches}
        while running:
            done, running = wait(running, return_when=FIRST_COMPLETED)
            for found, smaller in (job.result() for job in done):
                failures += [found] if found else []
                running |= {pool.submit(check, batch, build) for batch in smaller}
    print(*sorted(failures), sep="", end="")
    print(f"clang-tidy: {sum(len(batch.sources) for batch in batches)} sources, {len(failures)} runs with findings")
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
