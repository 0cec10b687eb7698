"""The scorecard still finds what it measures, and the nodes send no more for a change than they did."""

import json
import subprocess
import sys
from pathlib import Path

from cluster import PROGRAM, free_ports

SCORECARD = Path(__file__).parent.parent / "scripts" / "scorecard.py"


def test_nodes_send_no_more_bytes_for_a_change_than_they_did(tmp_path: Path) -> None:
    (tmp_path / "tidewater").symlink_to(Path(PROGRAM).resolve())
    words = [sys.executable, str(SCORECARD), "--short", "--no-counts", "--json", f"--programs={tmp_path}"]
    words += ["--shapes=ordinary", "--seeds=5", "--scale=0.002", "--epochs=12", f"--port={free_ports(6)}"]
    figures = json.loads(subprocess.check_output(words))["figures"]["ordinary"]
    # Heartbeats and reports make these vary with the machine's load, so each bound is half as much again as is usual.
    assert 34 < figures["job_bytes"] < 240
    assert 34 < figures["input_bytes"] < 62
    assert min(figures["cpu_us"], figures["link_bytes"], figures["load_us"], figures["p50_ms"]) > 0
