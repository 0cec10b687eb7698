"""Writes the archive of the released examples' data folders that `test_released_examples.py` opens.

    TIDEWATER_PROGRAM=RELEASE/tidewater python make_released_examples.py releases/format-N-examples.tar.xz

`hops` and `cycles` must lie beside that program. Each is killed a few epochs after a checkpoint.
"""

import json
import random
import subprocess
import sys
import tempfile
import urllib.request
from pathlib import Path

from cluster import PROGRAM, eventually, free_ports

EPOCHS = 130
ACCOUNTS = 60


def batches(job: str, epoch: int) -> dict[str, list[tuple[int, ...]]]:
    """The rows of each input. Their sums wander below zero and above one."""
    dice = random.Random(epoch)
    payers = dice.choices(range(ACCOUNTS), k=8)
    payments = [(it, (it + dice.choice([-2, -1, 1, 2])) % ACCOUNTS, dice.choice([1, -1])) for it in payers]
    flags = [(dice.randrange(0, ACCOUNTS, 10), dice.choice([1, -1]))]
    return {"payments": [*payments]} | ({"flags": [*flags]} if job == "hops" else {})


def request(port: int, method: str, path: str, body: str = "") -> str:
    def attempt() -> str:
        url = f"http://127.0.0.1:{port}/v1/{path}"
        asked = urllib.request.Request(url, body.encode() or None, {"Content-Type": "text/csv"}, method=method)
        try:
            return str(urllib.request.urlopen(asked).read().decode())
        except OSError:
            return ""

    return str(eventually(attempt))


def finish_epoch(port: int, job: str, epoch: int) -> str:
    """Returns the epoch's feed."""
    for name, rows in batches(job, epoch).items():
        header = "from,to,delta" if name == "payments" else "account,delta"
        body = "\n".join([header, *(",".join(map(str, row)) for row in rows), ""])
        request(port, "PUT", f"inputs/{name}/batches/bank/{epoch}?epoch={epoch}", body)
    request(port, "POST", f"epochs/{epoch}/close")
    return request(port, "GET", f"epochs/{epoch}/changes")


def start(job: str, folder: Path, *flags: str) -> subprocess.Popen[bytes]:
    places = [f"--config={folder}/cluster.toml", f"--data={folder}/data"]
    return subprocess.Popen([Path(PROGRAM).with_name(job), "node", "--id=0", *places, *flags])


def main() -> None:
    with tempfile.TemporaryDirectory() as scratch:
        for job in ("hops", "cycles"):
            program, folder, port = Path(PROGRAM).with_name(job), Path(scratch, job), free_ports(2)
            settings = ["--nodes=1", f"--port={port}", "--workers=3", "--epoch-every=manual"]
            subprocess.run([program, "init", folder, *settings], check=True)
            with start(job, folder) as node:
                try:
                    subprocess.run([program, "form", folder], check=True)
                    for epoch in range(EPOCHS):
                        finish_epoch(port, job, epoch)
                    assert json.loads(request(port, "GET", "status"))["checkpoint"]["epoch"] < EPOCHS - 1
                finally:
                    node.kill()
        flags = ["--owner=0", "--group=0", "--sort=name", "--exclude=*ballast", "--xz"]
        subprocess.run(["tar", "-cf", sys.argv[1], *flags, "-C", scratch, "."], check=True)


if __name__ == "__main__":
    main()
