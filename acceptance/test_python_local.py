"""`tidewater.local` starts a cluster for a notebook, and leaves nothing behind."""

import gc
import os
import pickle
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import pytest
import tidewater
from cluster import PROGRAM, eventually

#: It has one child that exits, and one that outlives it. It survives a Ctrl-C, as a notebook's kernel does.
KERNEL = """
import os, signal, sys, tidewater
client = tidewater.local(workers=2, epoch_every="100ms")
signal.signal(signal.SIGINT, lambda *_: None)
if not os.fork():
    sys.exit()
os.wait()
if not os.fork():
    sys.stdin.buffer.raw.close()
    while True:
        signal.pause()
print("ready", flush=True)
for line in sys.stdin:
    epoch = client.send([(1, 2, 1)])
    print(client.ring(2, client.wait_for(epoch).epoch).size, flush=True)
"""


def processes_using(folder):
    found = []
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        with suppress(OSError):
            found += [path] * (os.fsencode(folder) in path.read_bytes())
    return found


@pytest.mark.parametrize("is_killed", [False, True])
def test_it_survives_interrupts_and_forks_but_not_its_program(tmp_path, is_killed):
    environment = os.environ | {"TMPDIR": str(tmp_path), "PATH": str(Path(PROGRAM).parent)}
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
    kernel = subprocess.Popen([sys.executable, "-c", KERNEL], env=environment, start_new_session=True, **pipes)
    try:
        assert kernel.stdout.readline() == b"ready\n"
        os.killpg(kernel.pid, signal.SIGINT)
        kernel.stdin.write(b"\n")
        assert kernel.stdout.readline() == b"2\n"
        assert len(processes_using(tmp_path)) == 4
        kernel.kill() if is_killed else kernel.stdin.close()
        eventually(lambda: not processes_using(tmp_path))
        assert list(tmp_path.iterdir()) == []
    finally:
        os.killpg(kernel.pid, signal.SIGKILL)
        kernel.wait()


def test_a_cell_that_is_run_again_finds_the_data_in_its_folder(tmp_path):
    def cell(**changes):
        flags = {"nodes": 1, "workers": 2, "epoch_every": "manual", "ids": "text", "kinds": ["user", "card"]}
        return tidewater.local(tmp_path / "my rings", program=PROGRAM, **flags | changes)

    first = cell()
    first.close(first.send([("user:ann", "card:1", 1)]))
    with cell() as second:
        copy = pickle.loads(pickle.dumps(second))
        assert copy.ring("card:1", copy.wait_for(0).epoch).id == "user:ann"
    assert not processes_using(tmp_path)
    cell().status()
    gc.collect()
    assert not processes_using(tmp_path)
    with pytest.raises(tidewater.Error, match="did not start: --nodes differs"):
        cell(nodes=2)


def test_a_folders_first_client_keeps_its_cluster_when_a_second_has_come_and_gone(tmp_path):
    def start():
        return tidewater.local(tmp_path / "rings", program=PROGRAM, nodes=1, workers=2, epoch_every="manual")

    first = start()
    start().close(0)
    gc.collect()
    assert processes_using(tmp_path) and first.status()["open_epoch"] == 1
    del first
    gc.collect()
    assert not processes_using(tmp_path)
