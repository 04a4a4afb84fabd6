"""Runs one trial and prints the verdict. Exits with 1 if a promise broke."""

import sys
import tempfile
from pathlib import Path

from . import trial, verdict
from .record import Record

parser = trial.parser()
parser.add_argument("--dir", type=Path, help="keeps the diaries and logs there; if it has some, judges those again")
options = parser.parse_args()
with tempfile.TemporaryDirectory() as scratch:
    folder = (options.dir or Path(scratch)).resolve()
    record = Record(folder / "diaries").update() if (folder / "diaries").exists() else trial.run(folder, options)
breaches, seen = verdict.judge(record)
print(verdict.summary(breaches, seen))
sys.exit(bool(breaches))
