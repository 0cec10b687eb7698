"""Shows what a real Debezium says of histories that need different links, with all its optional reports turned on.

It needs what acceptance/real_debezium.py does, and is run in the same way.
"""

import contextlib
import json
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import kafka
from broker import Broker, Topic
from cluster import eventually
from databases import Debezium, Postgres
from debezium_record import bare
from real_debezium import SIGNALS
from seeded_debezium import read_all

#: These differ between any two runs.
PLACES = {"id", "lsn", "sequence", "txId", "xmin", "ts_ms", "ts_us", "ts_ns", "timestamp"}


def shape(it: Any) -> Any:
    if not isinstance(it, dict):
        return it
    return {name: type(value).__name__ if name in PLACES else shape(value) for name, value in it.items()}


class Run:
    def __init__(self, database: Postgres, topic: Topic, notes: Topic) -> None:
        self.database, self.topic, self.notes = database, topic, notes

    def read(self, topic: Topic) -> list[Any]:
        return [shape(bare(it[3])) for it in read_all(topic, 1) if it[3]]

    def snapshot(self) -> None:
        def ended() -> int:
            return sum(it["type"] == "COMPLETED" for it in self.read(self.notes))

        before, data = ended(), json.dumps({"data-collections": ["public.links"], "type": "blocking"})
        self.database.sql(
            f"set synchronous_commit = local; insert into signals values ('1', 'execute-snapshot', '{data}')"
        )
        eventually(lambda: ended() > before)
        time.sleep(2)

    def unseen(self, statement: str) -> None:
        """As when a partition is dropped."""
        publish = "alter publication dbz_publication set (publish = '{}');".format
        self.database.sql(publish("insert") + statement + publish("insert, update, delete, truncate"))


@contextlib.contextmanager
def running(broker: Broker, folder: Path, name: str) -> Iterator[Run]:
    with broker.admin() as admin:
        admin.create_topics([kafka.admin.NewTopic(it, 1, 1) for it in (name, f"{name}-notes")])
    (folder / name).mkdir()
    with contextlib.ExitStack() as stack:
        database = stack.enter_context(contextlib.closing(Postgres()))
        topics = [stack.enter_context(contextlib.closing(Topic(broker, it))) for it in (name, f"{name}-notes")]
        database.sql(f"{SIGNALS}; insert into links values (1, 1, 10), (2, 2, 20)")
        stack.callback((debezium := Debezium(folder / name, broker, name)).kill)
        settings: dict[str, object] = {
            "signal.data.collection": "public.signals",
            "provide.transaction.metadata": "true",
            "xmin.fetch.interval.ms": 100,
            "notification.enabled.channels": "sink",
            "notification.sink.topic.name": f"{name}-notes",
        }
        debezium.start(database, settings)
        run = Run(database, *topics)
        eventually(lambda: len(run.read(run.topic)) == 2)
        database.sql("insert into links values (3, 3, 30)")
        eventually(lambda: len(run.read(run.topic)) == 3)
        yield run


def test_a_row_whose_commit_waits_looks_like_one_that_was_deleted_unseen(broker: Broker, tmp_path: Path) -> None:
    insert, said = "insert into links values (4, 4, 40);", []
    for waits in True, False:
        with running(broker, tmp_path, f"waits-{waits}") as run:
            if waits:
                run.database.sql("alter system set synchronous_standby_names = 'away'; select pg_reload_conf()")
                time.sleep(1)
            with subprocess.Popen([*run.database.client(None), "-c", insert]):
                eventually(lambda: len(run.read(run.topic)) == 4)
                if not waits:
                    run.unseen("delete from links where id = 4;")
                run.snapshot()
                run.database.sql("alter system set synchronous_standby_names = ''; select pg_reload_conf()")
            assert len(run.database.sql("select * from links")) == 3 + waits
            said.append((run.read(run.topic), run.read(run.notes)))
    print(json.dumps(said[0], indent=1))
    assert said[0] == said[1]


def test_only_a_notification_shows_the_snapshot_of_an_empty_table(broker: Broker, tmp_path: Path) -> None:
    with running(broker, tmp_path, "empty") as run:
        run.unseen("delete from links;")
        run.snapshot()
        print(*(it[3] and json.dumps(bare(it[3])) for it in read_all(run.notes, 1)), sep="\n")
        assert len(run.read(run.topic)) == 3
        assert run.read(run.notes)[-2]["additional_data"]["total_rows_scanned"] == "0"
