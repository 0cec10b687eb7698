"""Has a released program write the data that `test_releases.py` opens with today's.

Run it as `acceptance/run` runs pytest, with `TIDEWATER_PROGRAM` naming the released program:

    python acceptance/make_release.py acceptance/releases/NAME.tar.xz

The archive has a Kafka broker's folder, and one cluster at three moments:

- `saved`: stopped when its checkpoint covered every announced epoch.
- `killed`: killed later, with announced epochs after the checkpoint and one that was only closed.
- `handed-over`: started again, and handed over to the build that its `story.json` names.

From format 16 on, a program cannot pose as another build, so the archive has only `killed`.

Release 0.1's folders need a migration. Its archive has `killed`, and in `salvaged` what that release's
`salvage` makes of it.
"""

import json
import os
import random
import re
import shutil
import subprocess
import sys
import tempfile
import urllib.request
from pathlib import Path
from types import SimpleNamespace
from typing import Any

from broker import Broker, Topic
from cluster import PROGRAM, Cluster, eventually
from relay import Relay

Rows = list[tuple[int, int, int]]
HUB, LEAVES = 1, range(100_000, 134_000)
UNSENT = [(5000, 5100, 1), (5100, 5101, 1)]
NEXT_BUILD = "00000000000000b2"


class Story:
    """A cluster, and a record of all that it has acknowledged and announced."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.cluster = Cluster(folder / "running", "manual")
        self.batches: list[dict[str, Any]] = []
        self.announcements: list[dict[str, Any]] = []
        self.random = random.Random(1)
        self.open = 0
        self.start()
        self.cluster.form()

    def start(self) -> None:
        for node in range(3):
            self.cluster.start(node)

    def ask(self, method: str, path: str, body: str | None = None) -> Any:
        def attempt() -> Any:
            url, data = f"http://{self.cluster.addresses[0]}/v1/{path}", (body or "").encode()
            request = urllib.request.Request(url, data or None, {"Content-Type": "text/csv"}, method=method)
            try:
                with urllib.request.urlopen(request) as reply:
                    return next(json.loads(line.removeprefix(b"data:")) for line in reply if b"{" in line)
            except (OSError, StopIteration):
                return None

        return eventually(attempt)

    def send(self, producer: str, sequence: int, rows: Rows, ahead: int = 0) -> None:
        body = "from,to,delta\n" + "".join(f"{a},{b},{delta}\n" for a, b, delta in rows)
        reply = self.ask("PUT", f"inputs/links/batches/{producer}/{sequence}?epoch={self.open + ahead}", body)
        self.batches.append({"id": f"{producer}/{sequence}", "epoch": reply["epoch"], "rows": rows})

    def close(self, query: str = "") -> None:
        self.open += self.ask("POST", f"epochs/{self.open}/close{query}")["closed"]

    def follow(self) -> None:
        for epoch in range(len(self.announcements), self.open):
            self.announcements.append(self.ask("GET", f"announcements?from={epoch}"))

    def churn(self) -> Rows:
        """Joins and splits small rings, with sums below zero and above one, and alters the hub's."""
        pick, accounts = self.random.choice, [*range(1000, 1150), *range(2**64 - 150, 2**64)]
        starts = [self.random.randrange(len(accounts) - 2) for _ in range(12)]
        rows = [(accounts[at], accounts[at + pick([1, 2])], pick([1, 1, -1])) for at in starts]
        return [*rows, (HUB, pick(LEAVES), -1), (pick(LEAVES), pick(range(2000, 2400)), 1)]

    def pass_epochs(self, count: int) -> None:
        for _ in range(count):
            self.send("steady", self.open, self.churn())
            self.close()
            self.follow()

    def hand_over(self, command: str, build: str) -> None:
        subprocess.run([PROGRAM, command, self.cluster.folder, "--build", build], check=True)
        for process in self.cluster.processes.values():
            process.wait()
        self.cluster.stop()
        os.environ["TIDEWATER_BUILD"] = build

    def keep(self, name: str) -> None:
        self.cluster.stop()
        kept = shutil.copytree(self.cluster.folder, self.folder / "archive" / name)
        facts = {"open_epoch": self.open, "build": os.environ.get("TIDEWATER_BUILD"), "unsent": UNSENT}
        record = {"batches": self.batches, "announcements": self.announcements[-300:]}
        (kept / "story.json").write_text(json.dumps(facts | record))


def grow_old(story: Story, epochs: int) -> None:
    """After 300 epochs the first ids are forgotten, and after 1,300 every node has a snapshot."""
    story.send("first", 0, [(HUB, leaf, 1) for leaf in LEAVES])
    story.send("first", 1, [(2, leaf, 1) for leaf in range(3000, 3500)])
    story.send("first", 2, [(link, link + 1, 1) for link in range(4000, 4100)])
    for _ in range(epochs):
        story.close()
        story.follow()


def come_and_go(story: Story) -> None:
    """Adds a node and removes it again."""
    cluster = story.cluster
    subprocess.run([PROGRAM, "add-node", cluster.folder, f"127.0.0.1:{cluster.port + 6}", "--no-wait"], check=True)
    cluster.start(3)
    eventually(lambda: story.ask("GET", "status")["resizing"] is None)
    subprocess.run([PROGRAM, "remove-node", cluster.folder, "3"], check=True)
    cluster.kill(3)
    shutil.rmtree(cluster.folder / "data-3")


def read_from_kafka(story: Story, unreadable: bytes = b'"5000","5999","1"') -> None:
    """The last round is written down and never sent. Each has records that the connector sets aside."""
    (story.folder / "kafka").mkdir()
    broker = Broker(story.folder / "kafka")
    broker.start()
    topic = Topic(broker, "links")
    try:
        options = subprocess.check_output([PROGRAM, "kafka", "--help"], text=True)
        topic.assurances = [it for it in [*topic.assurances, "--set-aside-unreadable"] if it in options]
        relay = Relay(story.cluster.addresses[0])
        topic.connect(SimpleNamespace(addresses=[relay.address]))
        for partition in range(3):
            rows = [(5000, 5001 + 10 * partition + at, 1) for at in range(10)]
            forms = [b"%d,%d,%d", b'{"from": "%d", "to": %d, "delta": %d}']
            values = [forms[at % 2] % row for at, row in enumerate(rows)]
            topic.write([unreadable, b"nonsense", *values], partition=partition)
            eventually(lambda sent=partition + 1: len(topic.read(".rejected")) >= 2 * sent)
            while True:
                story.pass_epochs(1)
                if story.ask("GET", "accounts/5000")["size"] == 11 + 10 * partition:
                    break
            story.batches.append({"id": None, "epoch": story.open - 1, "rows": rows})
        eventually(lambda: any(it["epoch"] == story.open - 1 for it in topic.read(".announcements")))
        relay.cut_at = b"/batches/"
        topic.write([unreadable, *(b"%d,%d,%d" % row for row in UNSENT)], partition=0)
        eventually(lambda: re.search(r'"end": 15|\[0, 15,', json.dumps(topic.read(".progress")[-1])))
        topic.close()
        story.cluster.stop()
        story.start()
    finally:
        topic.disconnect()
        broker.process.terminate()
        broker.process.wait()
    shutil.copytree(broker.folder / "data", story.folder / "archive" / "kafka")


def tell(story: Story) -> None:
    grow_old(story, epochs=1300)
    come_and_go(story)
    story.pass_epochs(30)
    read_from_kafka(story)
    story.hand_over("change-job", "00000000000000b1")
    story.start()
    story.send("early", 0, story.churn())
    story.keep("saved")

    story.start()
    story.send(f"session~{story.open}~{story.ask('GET', 'status')['cluster']}~x", 0, story.churn())
    story.close("?part=0/2&idle=true")
    story.close("?part=1/2&after=links/early/1")
    story.pass_epochs(5)
    subprocess.run([PROGRAM, "resume", story.cluster.folder], check=True)
    for ahead in range(3):
        story.send("late", ahead, story.churn(), ahead)
    story.cluster.pause(2 if story.ask("GET", "status")["leader"] != 2 else 1)
    story.close()
    story.keep("killed")

    story.start()
    story.follow()
    story.hand_over("upgrade", NEXT_BUILD)
    story.keep("handed-over")


def save_increments(story: Story) -> None:
    """Links from an account to itself change nothing, but make an epoch's input worth an increment."""
    start = story.open
    while story.ask("GET", "status")["checkpoint"]["epoch"] < start:
        story.pass_epochs(1)
    first, saved = story.open, set()
    while len(saved) < 6:
        assert story.open < first + 70, f"too few increments: {story.ask('GET', 'status')}"
        story.ask("PUT", f"inputs/links/batches/padding/{story.open}", "from,to,delta\n" + "9,9,1\n" * 4000)
        story.pass_epochs(1)
        eventually(lambda: story.ask("GET", "status")["checkpointing"] in (None, story.open))
        saved.add(story.ask("GET", "status")["checkpoint"]["epoch"])


def tell_from_format_16(story: Story) -> None:
    # A smaller state is always saved in full.
    story.send("first", 3, [(it, it + 1, 1) for it in range(200_000, 280_000, 2)])
    grow_old(story, epochs=1300)
    come_and_go(story)
    story.pass_epochs(30)
    read_from_kafka(story, unreadable=b"5000,5999,x")
    story.send("early", 0, story.churn())
    save_increments(story)
    story.send(f"session~{story.open}~{story.ask('GET', 'status')['cluster']}~x", 0, story.churn())
    story.pass_epochs(5)
    for ahead in range(3):
        story.send("late", ahead, story.churn(), ahead)
    story.cluster.pause(2 if story.ask("GET", "status")["leader"] != 2 else 1)
    story.close()
    story.keep("killed")


def tell_in_format_11(story: Story) -> None:
    grow_old(story, epochs=340)
    story.pass_epochs(30)
    story.send("early", 0, story.churn())
    story.send(f"session~{story.open}~x", 0, story.churn())
    read_from_kafka(story)
    for ahead in range(3):
        story.send("late", ahead, story.churn(), ahead)
    story.keep("killed")
    archive = story.folder / "archive"
    salvaged = Cluster(archive / "salvaged", "manual").folder
    subprocess.run([PROGRAM, "salvage", salvaged, *archive.glob("killed/data-*")], check=True)


def main() -> None:
    archive = sys.argv[1]
    with tempfile.TemporaryDirectory() as folder:
        story = Story(Path(folder))
        try:
            owner = (story.cluster.folder / "data-0" / "owner").read_text()
            written = story.ask("GET", "status").get("disk_format", int(owner.split()[1]))
            {11: tell_in_format_11, 15: tell}.get(written, tell_from_format_16)(story)
        finally:
            story.cluster.stop()
        flags = ["--owner=0", "--group=0", "--sort=name", "--exclude=*ballast", "--use-compress-program=xz -9e"]
        subprocess.run(["tar", "-cf", archive, *flags, "-C", story.folder / "archive", "."], check=True)


if __name__ == "__main__":
    main()
