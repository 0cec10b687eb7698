"""A command that cannot write a file fails cleanly."""

import subprocess
from collections.abc import Callable
from pathlib import Path

from cluster import PROGRAM, Cluster


def test_remove_node_changes_nothing_if_it_could_not_record_that(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(nodes=4)
    # Unlike a folder's mode, this stops root too.
    (cluster.folder / "cluster.toml.new").mkdir()
    done = subprocess.run([PROGRAM, "remove-node", cluster.folder, "3"], capture_output=True, text=True)
    assert done.returncode == 1 and "no node was removed" in done.stderr, done.stderr
    status = cluster.client().status()
    assert (len(status["nodes"]), status["resizing"]) == (4, None)


def test_a_node_whose_log_is_full_stops_with_a_failure_and_does_not_abort(tmp_path: Path) -> None:
    with Path("/dev/full").open("w") as log:
        node = [PROGRAM, "node", "--id", "0", "--config", "missing.toml", "--data", "data"]
        assert subprocess.run(node, cwd=tmp_path, stderr=log).returncode == 1
