"""docs/known-issues.md, the tests that are expected to fail and the journal tell of the same bugs."""

import re

from conftest import ROOT


def test_each_kind_of_open_bug_has_its_heading_in_the_manual():
    section = (ROOT / "docs/known-issues.md").read_text().split("## With a test")[1].split("\n## ")[0]
    paths = [path for names in ("test_*.py", "*_test.cpp") for path in (ROOT / "tests").rglob(names)]
    sources = "".join(path.read_text() for path in paths)
    assert set(re.findall(r"^### (.*)", section, re.M)) == set(re.findall(r'known_issue\("(.*?)"', sources, re.I))


def test_each_fixed_find_has_its_story_in_the_journal():
    guards = {"clients_held", "control_record", "draining_gate_greets", "late_drain_is_held", "record_check",
              "services_check", "stalled_hosts_keep_drains"}
    fixed = {path.stem.removeprefix("test_") for path in (ROOT / "tests/finds").glob("*/test_*.py")
             if "known_issue" not in path.read_text()}
    assert fixed - guards - {path.stem for path in (ROOT / "journal/bugs").glob("*.md")} == set()
