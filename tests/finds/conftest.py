"""Lends the system tests' fixtures to the finds, and leaves out the controls."""

import os
from pathlib import Path

from conftest import free_the_disk, lab, pytest_runtest_makereport, run_scenario  # noqa: F401


def is_control(item):
    parameters = item.callspec.params if hasattr(item, "callspec") else {}
    return Path(__file__).parent in item.path.parents and parameters.get("trigger") is False


def pytest_collection_modifyitems(items):
    if "HOVER_CONTROLS" not in os.environ:
        items[:] = [item for item in items if not is_control(item)]
