"""Writes the archive of a cluster with text ids, every input and named tokens, which `test_releases.py` opens.

    TIDEWATER_PROGRAM=RELEASE/tidewater python make_released_inputs.py releases/format-N-inputs.tar.xz

The cluster is killed a few epochs after an increment. Its keys and tokens are made for this archive alone.
"""

import json
import subprocess
import sys
import tempfile
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

import tidewater
from cluster import Cluster, eventually

EXPORTS = ["rings", "links", "sightings", "flags", "ignored", "hub_limits"]
KEYED = ["source", "key", "version", "op", "from", "to", "until"]
# Links from an account to itself change nothing, but make an epoch's input worth an increment.
PADDING = [("card:padding", "card:padding", 1)] * 2000


def time_of(epoch: int) -> datetime:
    return datetime(2026, 1, 1, tzinfo=UTC) + timedelta(seconds=epoch)


def finish_epoch(client: tidewater.Client, epoch: int, is_padded: bool = False, has_keys: bool = True) -> str:
    """Returns its digest. Sightings lapse, ids fall out of use, and marks and limits come and go."""
    customer, other = f"customer:é{epoch % 40}", f"customer:é{epoch * 7 % 40}"
    inputs: dict[str, list[Any]] = {
        "links": [(customer, f"card:{epoch % 23}", -1 if epoch % 5 == 0 else 1), *(PADDING if is_padded else [])],
        "sightings": [(it, f"device:{epoch}", time_of(epoch + 9).isoformat()) for it in (customer, other)],
        "unlinks": [(other, f"card:{epoch % 23}")],
        "flags": [(other, epoch % 3 == 0)],
        "ignored": [(f"card:{epoch * 3 % 23}", epoch % 4 == 0)],
        "hub_limits": [("card", 3 + epoch // 7 % 4)] if epoch % 7 == 0 else [],
    }
    for name, rows in inputs.items():
        if rows:
            client.send(rows, input=name, epoch=epoch, batch_id=("steady", epoch))
    if has_keys:
        until = time_of(epoch + 9).isoformat()
        rows = [
            ("cards", f"k{epoch % 11}", epoch, "link", other, f"card:k{epoch % 6}", until if epoch % 2 else None),
            ("cards", f"k{epoch * 5 % 11}", max(epoch - 3, 0), "delete", customer, other, None),
            *([("cards", "", epoch - 8, "floor", customer, other, None)] if epoch % 13 == 12 else []),
        ]
        client.send(rows, input="keyed_links", columns=KEYED, epoch=epoch, batch_id=("steady", epoch))
    client.close(epoch, at=time_of(epoch))
    return client.wait_for(epoch).digest


def answers(client: tidewater.Client, epoch: int, has_keys: bool = True) -> Any:
    """Every export and alert of that epoch, as JSON gives them back."""
    names = EXPORTS + ["keyed_links"] * has_keys
    exports = {name: sorted(client.export(name, epoch).to_pylist(), key=str) for name in names}
    return json.loads(json.dumps(exports | {"alerts": alerts(client, epoch)}, default=str))


def alerts(client: tidewater.Client, epoch: int) -> Any:
    """Without the column that release 0.3 lacks."""
    return next(client.alerts(epoch)).rings.drop_columns("cleared").to_pylist()


def tell(cluster: Cluster, archive: Path) -> None:
    client = cluster.client("admin")
    tokens = {name: client.tokens.add(name, read=True, send=["flags"]) for name in ("kept", "revoked")}
    client.tokens.revoke("revoked")
    # A smaller state is always saved in full.
    client.send([(f"customer:{it}", f"customer:{it + 1}", 1) for it in range(0, 12_000, 2)], input="links")
    epoch, saved = 0, set()
    while len(saved) < 6:
        assert epoch < 200, f"too few increments: {saved}, {client.status()}"
        finish_epoch(client, epoch, is_padded=bool(saved))
        epoch += 1
        eventually(lambda now=epoch: client.status()["checkpointing"] in (None, now))
        if checkpoint := client.status()["checkpoint"]:
            saved.add(checkpoint["epoch"])
    for _ in range(3):
        finish_epoch(client, epoch)
        epoch += 1
    story = {"open_epoch": epoch, "tokens": tokens, "alerts": [alerts(client, it) for it in range(epoch)]}
    cluster.stop()
    subprocess.run(["cp", "-a", cluster.folder, archive], check=True)

    # What the released program goes on to answer, a later one must answer too.
    for node in range(3):
        cluster.start(node)
    story["sequel"] = [[finish_epoch(client, it), answers(client, it)] for it in range(epoch, epoch + 10)]
    (archive / "story.json").write_text(json.dumps(story))


def main() -> None:
    with tempfile.TemporaryDirectory() as scratch:
        ids = ["--ids=text", "--kinds=customer,card,device"]
        cluster = Cluster(Path(scratch, "running"), "manual", secure=True, more_flags=ids)
        archive = Path(scratch, "kept")
        try:
            for node in range(3):
                cluster.start(node)
            cluster.form()
            tell(cluster, archive)
        finally:
            cluster.stop()
        flags = ["--owner=0", "--group=0", "--sort=name", "--exclude=*ballast", "--exclude=ca.key", "--xz"]
        subprocess.run(["tar", "-cf", sys.argv[1], *flags, "-C", archive, "."], check=True)


if __name__ == "__main__":
    main()
