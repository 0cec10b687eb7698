"""Runs `tidewater bench` beside the clients. It closes the epochs, and shares no accounts."""

import json
import subprocess
from pathlib import Path

from ..record import Load, Trouble, now
from .session import Session


def run_load(session: Session, program: Path, flags: list[str], log: Path) -> None:
    """Keeps the load going until the readers stop."""
    target = session.target
    command = [str(program), "bench", "--to", ",".join(target.addresses), *flags]
    command += [
        "--epochs",
        "100000",
        "--epoch-every",
        f"{round(1000 * (session.run.period or 1))}ms",
    ]
    command += ["--no-check", "--json"]
    if target.credentials:
        command += ["--ca", str(target.credentials / "ca.pem")]
        command += ["--token-file", str(target.credentials / "write.token")]
    with log.open("w") as output:
        bench = subprocess.Popen(command, stdout=output, stderr=subprocess.STDOUT)
    while bench.poll() is None and not session.stop_reading.wait(0.2):
        pass
    if bench.poll() is not None:
        last_words = log.read_text().splitlines()[-1:]
        session.recorder.note(Trouble(now(), f"the load stopped by itself: {last_words}"))
    bench.kill()
    bench.wait()
    header = next(line for line in log.read_text().splitlines() if line.startswith("{"))
    session.recorder.note(Load(flags, json.loads(header)))
