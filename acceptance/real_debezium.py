"""Links follow real tables through a real Debezium. CI leaves this out, since it is slow and needs more tools.

    mvn -f acceptance/debezium.pom.xml dependency:copy-dependencies -DoutputDirectory=/tmp/debezium
    DEBEZIUM_JARS=/tmp/debezium acceptance/run -o python_files=real_debezium.py

The programs of PostgreSQL and MySQL must be on the PATH. `TIDEWATER_RELEASED` may name the program of release 0.5.
"""

import contextlib
import os
import random
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import kafka
import pytest
from backup_sites import Site
from broker import Topic
from cluster import PROGRAM, eventually
from connector import refusal
from databases import Debezium, MySql, Postgres
from moving import clear_old_rows

FLAGS = ["--debezium-set-up", "--columns", "from=payer,to=payee"]
SIGNALS = "create table signals (id varchar(42) primary key, type varchar(32), data varchar(2048))"


class Shop:
    """A table, and the cluster that follows it. No pair is used twice, so one that comes back is noticed."""

    def __init__(self, database: Postgres, debezium: Debezium, topic: Topic, site: Site) -> None:
        self.database, self.debezium, self.topic, self.site = database, debezium, topic, site
        self.payees, self.gone, self.shown = iter(range(10**6, 10**9)), set[int](), set[int]()
        self.settings: dict[str, object] = {"signal.data.collection": f"{database.schema}.signals"}

    def start(self, **settings: object) -> None:
        self.debezium.start(self.database, self.settings | {k.replace("_", "."): v for k, v in settings.items()})

    def insert(self, keys: range) -> None:
        self.database.sql("insert into links values " + ",".join(f"({it},{it},{next(self.payees)})" for it in keys))

    def churn(self, seed: int, count: int = 300) -> None:
        """Three sessions whose transactions overlap. Each has its own rows."""

        def session(dice: random.Random, first: int) -> None:
            def statement() -> str:
                where = f"where id={dice.randrange(first, 3000, 3)}"
                update = f"update links set payee={next(self.payees)} {where};"
                return dice.choice([update, update, f"delete from links {where};"])

            self.database.sql("".join(f"begin;{statement()}{statement()}commit;" for _ in range(count)))

        threads = [threading.Thread(target=session, args=(random.Random(seed * 3 + it), it)) for it in range(3)]
        for it in threads:
            it.start()
        for it in threads:
            it.join()

    def signal(self, kind: str) -> None:
        data = f'{{"data-collections": ["{self.database.schema}.links"], "type": "{kind}"}}'
        self.database.sql(f"insert into signals values ('{next(self.payees)}', 'execute-snapshot', '{data}')")

    def records(self) -> int:
        with contextlib.closing(kafka.KafkaConsumer(bootstrap_servers=self.topic.broker.address)) as consumer:
            return sum(consumer.end_offsets([kafka.TopicPartition(self.topic.name, it) for it in range(3)]).values())

    def look(self) -> set[int]:
        """Closes an epoch, and gives its payees. None that had gone may be among them."""
        client = self.site.client()
        client.close(epoch := client.status()["open_epoch"])
        payees = set(client.export("keyed_links", client.wait_for(epoch).epoch)["to"].drop_null().to_pylist())
        assert not payees & self.gone and self.topic.connectors[-1].poll() is None
        return payees

    def agrees(self) -> None:
        """A new row marks the end of the topic, for want of anything else in a repeat."""
        self.insert(range(key := next(self.payees), key + 1))
        table = {int(it) for [it] in self.database.sql("select payee from links")}
        eventually(lambda: self.look() == table)
        time.sleep(1)
        assert self.look() == table
        self.gone |= self.shown - table
        self.shown = table


@pytest.fixture
def shop(request: pytest.FixtureRequest, sites: Callable[..., Site], topic: Topic, tmp_path: Path) -> Iterator[Shop]:
    with contextlib.closing(request.param()) as database:
        database.sql(SIGNALS)
        shop = Shop(database, Debezium(tmp_path, topic.broker, topic.name), topic, sites(nodes=1))
        topic.connect(shop.site, *FLAGS)
        shop.insert(range(3000))
        try:
            yield shop
        finally:
            shop.debezium.kill()


def begin(shop: Shop, **settings: object) -> None:
    """Takes a snapshot while the table changes, and has Debezium save its position."""
    shop.start(**settings)
    while shop.records() == 0:
        shop.churn(0, count=10)
    shop.agrees()
    shop.debezium.stop()
    shop.start(**settings)


@pytest.mark.parametrize("shop", [Postgres, MySql], indirect=True)
def test_links_follow_crashes_snapshots_and_a_truncation(shop: Shop) -> None:
    begin(shop, snapshot_max_threads=3)
    for seed, kind in enumerate(["incremental", "blocking"], 1):
        shop.churn(seed)
        shop.signal(kind)
        shop.churn(seed + 10)
        shop.agrees()

    written = shop.records()
    shop.debezium.kill()
    shop.start()
    shop.agrees()
    assert shop.records() > written + 1000, "Debezium has repeated nothing"

    shop.database.sql("truncate links")
    shop.insert(range(3000))
    shop.agrees()
    # It forgets its position, and misses these deletes.
    shop.debezium.kill()
    (shop.debezium.folder / "offsets").unlink()
    shop.churn(5)
    shop.start(slot_name="another", snapshot_max_threads=3)
    shop.churn(6)
    shop.agrees()


@pytest.mark.parametrize("shop", [Postgres, MySql], indirect=True)
def test_kafka_connect_shows_a_skipped_truncation_and_a_snapshot_of_the_empty_table_repairs_it(shop: Shop) -> None:
    def start(**settings: object) -> None:
        converter = "org.apache.kafka.connect.json.JsonConverter"
        shop.start(value_converter=converter, value_converter_replace_null_with_default="false", **settings)
        eventually(lambda: subprocess.run(["curl", "-sf", url], capture_output=True).returncode == 0)

    url = f"http://127.0.0.1:{shop.debezium.port}/connectors/{shop.topic.name}"
    begin(shop)
    shop.debezium.stop()
    start(skipped_operations="t")
    written = shop.records()
    shop.database.sql("truncate links; insert into links values (1, 1, 7); delete from links")
    shop.topic.disconnect()
    assert "skipped.operations=none" in refusal(shop.topic, shop.site, *FLAGS, "--kafka-connect", url)
    eventually(lambda: shop.records() >= written + 3)
    shop.debezium.stop()
    start(snapshot_max_threads=3)
    shop.topic.connect(shop.site, *FLAGS, "--kafka-connect", url)
    assert len(shop.look()) > 2000
    shop.signal("blocking")
    eventually(lambda: not shop.look())
    shop.insert(range(2))
    shop.signal("blocking")
    shop.agrees()


@pytest.mark.parametrize("shop", [Postgres], indirect=True)
def test_links_follow_a_postgres_that_is_put_back_to_an_earlier_place(shop: Shop) -> None:
    begin(shop)
    database = shop.database
    database.run("pg_basebackup", "-h127.0.0.1", f"-p{database.port}", "-Upostgres", "-cfast", "-Dcopy")
    database.sql("select pg_switch_wal(); create table filler as select 1; select pg_switch_wal()")
    shop.churn(1)
    shop.agrees()
    shop.debezium.kill()
    database.stop()
    subprocess.run("rm -r data && mv copy data", shell=True, cwd=database.folder, check=True)
    database.start()
    (shop.debezium.folder / "offsets").unlink()
    shop.gone.clear()
    shop.shown.clear()
    shop.start()
    shop.agrees()
    shop.churn(2)
    shop.agrees()


@pytest.mark.parametrize("shop", [MySql], indirect=True)
def test_links_follow_a_failover_of_mysql(shop: Shop) -> None:
    first = shop.database
    with contextlib.closing(MySql(server_id=2, is_empty=True)) as second:
        source = f"source_host='127.0.0.1', source_port={first.port}, source_user='root', source_auto_position=1"
        second.sql(f"change replication source to {source}; start replica", schema="mysql")
        begin(shop)
        shop.churn(1)
        shop.agrees()
        eventually(lambda: second.sql("select @@gtid_executed") == first.sql("select @@gtid_executed"))
        second.sql("stop replica")
        shop.database = second
        for seed in 2, 3:
            shop.debezium.kill()
            shop.start()
            shop.churn(seed)
            shop.agrees()
        shop.debezium.kill()


@pytest.mark.parametrize("shop", [Postgres], indirect=True)
def test_links_follow_flattened_events(shop: Shop) -> None:
    shop.topic.disconnect()
    shop.topic.connect(shop.site, *FLAGS, "--never-repeats")
    begin(shop, transforms="route,flat", transforms_flat_type="io.debezium.transforms.ExtractNewRecordState")
    shop.churn(1)
    shop.agrees()


@pytest.mark.parametrize("shop", [Postgres, MySql], indirect=True)
def test_a_connector_moves_to_keys_while_its_table_changes(shop: Shop, tmp_path: Path) -> None:
    def payees(output: str) -> set[int]:
        client.close(epoch := client.status()["open_epoch"])
        return set(client.export(output, client.wait_for(epoch).epoch)["to"].drop_null().to_pylist())

    def table() -> set[int]:
        return {int(it) for [it] in shop.database.sql("select payee from links")}

    topic, client, released = shop.topic, shop.site.client(), os.environ.get("TIDEWATER_RELEASED")
    if type(shop.database) is Postgres:
        shop.database.sql("alter table links replica identity full")
    topic.disconnect()
    topic.assurances += ["--name", "old", *FLAGS]
    topic.connect(shop.site, *([] if released else ["--no-keys"]), executable=released or PROGRAM)
    shop.start()
    eventually(lambda: payees("links") == table())
    shop.debezium.stop()
    shop.start()
    shop.churn(1)
    eventually(lambda: payees("links") == table())

    # It is killed behind the topic, and Debezium then repeats what came before the move.
    topic.disconnect()
    shop.churn(2)
    shop.debezium.kill()
    topic.connect(shop.site, "--move-to-keys")
    shop.start()
    shop.churn(3)
    eventually(lambda: table() <= payees("links") | payees("keyed_links"))
    assert client.wait_for(client.status()["open_epoch"] - 1).loading
    shop.signal("blocking")
    shop.churn(4)
    shop.agrees()
    clear_old_rows(shop.site, tmp_path)
    shop.churn(5)
    shop.agrees()
    assert not payees("links") and not client.wait_for(client.status()["open_epoch"] - 1).loading
