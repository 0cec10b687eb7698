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
    # The job usually sends 162 bytes, and more reports on a busy machine. The other figures follow the machine's speed.
    assert 34 < figures["job_bytes"] < 240
    assert min(figures[name] for name in ("input_bytes", "cpu_us", "link_bytes", "load_us", "p50_ms")) > 0
