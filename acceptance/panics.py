"""Fails any test during which one of our programs reports a panic, even if the cluster recovers from it."""

import re
import subprocess
import sys
from collections.abc import Callable, Generator, Iterator
from pathlib import Path
from typing import Any

import pytest

PANIC = re.compile(r"panicked at .*\n?.*")


def repeat_panic(output: str | bytes | None) -> None:
    if panic := PANIC.search(output.decode(errors="replace") if isinstance(output, bytes) else output or ""):
        print(panic[0], file=sys.stderr)


@pytest.fixture(autouse=True)
def repeat_hidden_panics(tmp_path: Path) -> Iterator[None]:
    """Copies to the test's own errors any panic that it has read itself, or that went to a log in its folder."""
    errors: list[str | bytes | None] = []

    def overheard(read: Callable[..., Any]) -> Callable[..., Any]:
        def read_and_keep(*arguments: Any, **options: Any) -> Any:
            errors.append((outputs := read(*arguments, **options))[1])
            return outputs

        return read_and_keep

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(subprocess.Popen, "communicate", overheard(subprocess.Popen.communicate))
        patch.setattr(pytest.CaptureFixture, "readouterr", overheard(pytest.CaptureFixture.readouterr))
        yield
    for output in [*errors, *(log.read_bytes() for log in tmp_path.glob("*/node-*.log"))]:
        repeat_panic(output)


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport() -> Generator[None, pytest.TestReport, pytest.TestReport]:
    report = yield
    panic = PANIC.search(report.capstderr)
    if panic and report.when == "teardown" and report.passed:
        report.outcome, report.longrepr = "failed", f"a program {panic[0]}"
    return report
