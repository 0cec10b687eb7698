"""Fails any test during which one of our programs reports a panic, even if the cluster recovers from it."""

import re
from collections.abc import Generator

import pytest


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport() -> Generator[None, pytest.TestReport, pytest.TestReport]:
    report = yield
    panic = re.search(r"panicked at .*\n.*", report.capstderr)
    if panic and report.when == "teardown" and report.passed:
        report.outcome, report.longrepr = "failed", f"a program {panic[0]}"
    return report
