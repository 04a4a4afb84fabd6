"""The mark of a test whose bug is still open."""

import ast
import inspect
import re

import pytest


def known_issue(kind, at=None):
    """`kind` is the heading under which docs/known-issues.md lists the bug. A lucky pass is no failure.

    Only the bug's own assertion may fail: one whose source matches the pattern `at`, or else the test's last.
    """
    return pytest.mark.xfail(reason=kind, strict=False, raises=AssertionError, at=at)


def is_intended(error, test, at):
    place = error.traceback[-1]
    if at is not None:
        return re.search(at, str(place.statement))
    lines, first = inspect.getsourcelines(test)
    assertions = [node for node in ast.walk(ast.parse("".join(lines))) if isinstance(node, ast.Assert)]
    last = max(assertions, key=lambda node: node.lineno, default=None)
    line = place.lineno + 2 - first  # pytest counts from 0, and the other two from 1.
    return place.frame.code.raw is test.__code__ and last is not None and last.lineno <= line <= last.end_lineno


@pytest.hookimpl(hookwrapper=True, tryfirst=True)
def pytest_runtest_makereport(item, call):
    """A marked test that fails in any other way, such as in a lab that does not start, has really failed."""
    report = (yield).get_result()
    if hasattr(report, "wasxfail") and call.excinfo:
        if not is_intended(call.excinfo, item.function, item.get_closest_marker("xfail").kwargs.get("at")):
            report.outcome = "failed"
            del report.wasxfail
