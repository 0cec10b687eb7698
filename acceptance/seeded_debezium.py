"""A seeded storm on a real table, through a real Debezium. It needs what `real_debezium.py` does.

    SEEDS=0:20 DEBEZIUM_JARS=/tmp/debezium acceptance/run -o python_files=seeded_debezium.py

Sessions race for the same keys, hold locks, and write large transactions, while Debezium and the connector crash. In
the end the links must equal the table, and each epoch that was looked at must have had the rows of its offsets.
"""

import contextlib
import itertools
import json
import lzma
import os
import random
import subprocess
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import kafka
import pytest
from backup_sites import Site, result_of
from broker import Broker, Topic
from cluster import eventually
from databases import TABLE, Debezium, MySql, Postgres
from debezium_record import Pair, Record, bare, look
from real_debezium import FLAGS, SIGNALS

SEEDS = range(*map(int, os.environ.get("SEEDS", "0:2").split(":")))
# With this, the storm is short, and some keys' records are kept in that folder, for `test_kafka_storms.py`.
RECORD = os.environ.get("RECORD")
KEYS, LARGE, SESSIONS, STEPS = 200, 1200 if RECORD else 5000, 5, 2 if RECORD else 6


class Storm:
    def __init__(self, database: Postgres, seed: int) -> None:
        self.database, self.seed, self.is_over = database, seed, threading.Event()
        self.is_postgres = type(database) is Postgres
        # No pair is used twice.
        self.payees = itertools.count(10**6, 2 * LARGE)
        database.sql(
            "create table numbers (i int); insert into numbers values " + ",".join(map("({})".format, range(LARGE)))
        )

    def statement(self, dice: random.Random) -> str:
        key, payee = dice.randrange(KEYS if dice.random() < 0.5 else 8), next(self.payees)
        insert = f"insert into links (id, payer, payee) values ({key}, {key}, {payee})"
        conflict = "on conflict (id) do update set" if self.is_postgres else "on duplicate key update"
        choices = {
            f"{insert};": 6,
            f"{insert} {conflict} payee = {payee};": 6,
            f"delete from links where id = {key};": 6,
            f"update links set payee = {payee} where id = {key};": 6,
            f"update links set payee = {payee} + id where id between {key} and {key + 9};": 2,
            f"update links set id = {dice.randrange(KEYS)} where id = {key};": 1,
            f"select id from links where id = {key} for update; select {'pg_' * self.is_postgres}sleep(0.05);": 0.3,
        }
        return dice.choices(list(choices), list(choices.values()))[0]

    def session(self, number: int) -> None:
        """A statement may fail, for a key that is taken or a deadlock."""
        dice = random.Random(self.seed * SESSIONS + number)
        client = [it for it in self.database.client(None) if "ON_ERROR" not in it] + ["--force"] * (
            not self.is_postgres
        )
        while not self.is_over.wait(0.1):
            sizes = [dice.choice([1, 1, 2, 5]) for _ in range(20)]
            text = "".join(
                "\n".join(["begin;", *(self.statement(dice) for _ in range(it)), "commit;\n"]) for it in sizes
            )
            subprocess.run(client, input=text, text=True, capture_output=True)

    def insist(self, text: str) -> None:
        while subprocess.run(self.database.client(None), input=text, text=True, capture_output=True).returncode:
            time.sleep(0.1)

    def write_much(self) -> None:
        self.insist(
            f"begin; delete from links where id between 1000 and {1000 + LARGE};"
            f"insert into links (id, payer, payee) select i + 1000, i + 1000, i + {next(self.payees)} from numbers;"
            f"delete from links where id between 1100 and {LARGE}; commit;"
        )

    def signal(self, kind: str) -> None:
        data = json.dumps({"data-collections": [f"{self.database.schema}.links"], "type": kind})
        self.insist(f"insert into signals values ('{next(self.payees)}', 'execute-snapshot', '{data}')")

    def table(self, condition: str = "true") -> set[Pair]:
        rows = self.database.sql(f"select payer, payee from links where {condition}")
        return {(int(payer), int(payee)) for payer, payee in rows}


def read_all(topic: Topic, count: int) -> list[tuple[int, int, bytes | None, bytes | None]]:
    with contextlib.closing(kafka.KafkaConsumer(bootstrap_servers=topic.broker.address, check_crcs=False)) as consumer:
        consumer.assign(partitions := [kafka.TopicPartition(topic.name, it) for it in range(count)])
        consumer.seek_to_beginning()
        ends, found = consumer.end_offsets(partitions), []
        while any(consumer.position(it) < ends[it] for it in partitions):
            found += [
                (it.partition, it.offset, it.key, it.value) for some in consumer.poll(100).values() for it in some
            ]
    return found


@pytest.mark.timeout(900)
@pytest.mark.parametrize("seed", SEEDS)
def test_the_links_follow_a_table_through_a_storm(
    seed: int, sites: Callable[..., Site], broker: Broker, tmp_path: Path
) -> None:
    dice, site, name = random.Random(seed), sites(nodes=1), f"storm-{seed}"
    partitions, clock = dice.choice([1, 3, 6]), dice.choice(["CreateTime", "LogAppendTime"])
    with broker.admin() as admin:
        admin.create_topics(
            [kafka.admin.NewTopic(name, partitions, 1, topic_configs={"message.timestamp.type": clock})]
        )
    with contextlib.ExitStack() as stack:
        topic = stack.enter_context(contextlib.closing(Topic(broker, name)))
        database = stack.enter_context(contextlib.closing(MySql(has_gtids=seed % 4 == 1) if seed % 2 else Postgres()))
        database.sql(f"{SIGNALS}; drop table links; {TABLE.replace('id int', 'id bigint')}")
        storm, debezium = Storm(database, seed), Debezium(tmp_path, broker, name, dice.choice([300, 5000, 3_600_000]))
        stack.callback(debezium.kill)
        settings: dict[str, object] = {"signal.data.collection": f"{database.schema}.signals"}
        for side in "key", "value":
            settings[f"{side}.converter"] = "org.apache.kafka.connect.json.JsonConverter"
            settings[f"{side}.converter.schemas.enable"] = "false" if seed % 3 else "true"
        epochs, is_done = dict[int, set[Pair]](), threading.Event()

        def watch() -> None:
            while not is_done.wait(0.2):
                epochs.update([look(site)])

        def catch_up(is_whole: bool = False) -> None:
            """Waits for a new row, and so for all that Debezium writes before it."""
            key, deadline = next(storm.payees), time.monotonic() + 240
            storm.insist(f"insert into links (id, payer, payee) values ({key}, {key}, {key + 1})")
            while (key, key + 1) not in (links := epochs[max(epochs)]) or (is_whole and links != storm.table()):
                assert topic.connectors[-1].poll() is None, "the connector has stopped"
                assert time.monotonic() < deadline, f"the links differ in {sorted(links ^ storm.table())[:9]}"
                time.sleep(0.2)

        def restart(end: Callable[[], None]) -> None:
            end()
            debezium.start(database, settings)

        def restart_connector() -> None:
            topic.disconnect()
            topic.connect(site, *FLAGS)

        def add_a_column() -> None:
            # On MySQL, Debezium dies if a blocking snapshot has a column that the changes after it still lack. So no
            # earlier signal may be left for it to read, or to read again after a crash.
            if not storm.is_postgres:
                catch_up()
                catch_up()
                restart(debezium.stop)
            storm.insist(f"alter table links add c{next(storm.payees)} int default 7")

        steps: dict[str, Callable[[], None]] = {
            "write much": storm.write_much,
            "truncate": lambda: storm.insist("truncate links"),
            "add a column": add_a_column,
            "incremental snapshot": lambda: storm.signal("incremental"),
            "blocking snapshot": lambda: storm.signal("blocking"),
            "restart the connector": restart_connector,
        }
        epochs.update([look(site)])
        storm.write_much()
        topic.connect(site, *FLAGS)
        debezium.start(database, settings)
        with ThreadPoolExecutor(SESSIONS + 1) as pool:
            tasks = [pool.submit(watch), *(pool.submit(storm.session, it) for it in range(SESSIONS))]
            try:
                catch_up()
                catch_up()
                # Its first snapshot is then known to be over.
                restart(debezium.stop)
                for number in range(STEPS):
                    catch_up()
                    for step in dice.sample(list(steps), 2):
                        print(step)
                        steps[step]()
                        time.sleep(dice.random())
                    if number % 2:
                        restart(debezium.kill)
                catch_up()
                storm.is_over.set()
                [it.result() for it in tasks[1:]]
                catch_up(is_whole=True)
                time.sleep(6)
            finally:
                storm.is_over.set()
                is_done.set()
            tasks[0].result()

        assert look(site)[1] == storm.table() and topic.connectors[-1].poll() is None
        record = Record(records := read_all(topic, partitions))
        if RECORD:
            some = [it for it in records if it[3] and (not it[2] or bare(it[2])["id"] % 16 == 1)]
            texts = [(*it[:2], *(part and part.decode() for part in it[2:])) for it in some]
            kept = json.dumps({"table": sorted(storm.table("id % 16 = 1")), "records": texts})
            Path(RECORD, f"seed-{seed}.json.xz").write_bytes(lzma.compress(kept.encode()))
        known = {
            it["epoch"]: it["offsets"] for it in topic.read(".announcements") if it["offsets"] and it["epoch"] in epochs
        }
        for epoch, offsets in known.items():
            must, may = record.at(offsets + [0] * partitions)
            assert not must - epochs[epoch] and not epochs[epoch] - may, f"epoch {epoch}, at {offsets}"
        print(f"seed {seed}: {len(record.events)} events, {record.repeats} repeats, {len(known)} epochs checked")
        assert len(known) > 10


@pytest.mark.skipif("TIDEWATER_RELEASED" not in os.environ, reason="it must name the program of release 0.6")
@pytest.mark.parametrize("kind", [Postgres, MySql])
def test_the_rounds_of_the_last_release_give_the_same_rows_and_a_snapshot_brings_back_what_it_lost(
    kind: type[Postgres], sites: Callable[..., Site], topic: Topic, tmp_path: Path
) -> None:
    def rows(site: Site) -> set[str]:
        return set(map(str, site.client().export("keyed_links", look(site)[0]).to_pylist()))

    def is_read() -> bool:
        return sum(topic.committed()) == len(read_all(topic, 3))

    look(old := sites(nodes=1))
    old.back_up(store := (tmp_path / "store").as_uri())
    with contextlib.closing(kind()) as database, contextlib.ExitStack() as stack:
        database.sql(SIGNALS)
        storm, debezium = Storm(database, 0), Debezium(tmp_path, topic.broker, topic.name)
        stack.callback(debezium.kill)
        storm.write_much()
        settings: dict[str, object] = {"signal.data.collection": f"{database.schema}.signals"}
        debezium.start(database, settings | {"notification.enabled.channels": "log"})
        flags = ["--brokers", topic.broker.address, "--topic", topic.name, "--to", old.addresses[0], "--clocks-agree"]
        topic.connectors.append(subprocess.Popen([os.environ["TIDEWATER_RELEASED"], "kafka", *flags, *FLAGS]))
        eventually(lambda: look(old)[1] == storm.table())
        with ThreadPoolExecutor(SESSIONS) as pool:
            pool.map(storm.session, range(SESSIONS))
            for statement in "select 1", "truncate links":
                storm.insist(statement)
                time.sleep(5)
            storm.is_over.set()
        storm.insist("insert into links values (7000, 7000, 7001)")
        eventually(lambda: (7000, 7001) in look(old)[1] and is_read())
        topic.disconnect()
        print(f"release 0.6 has {len(look(old)[1] ^ storm.table())} wrong links")

        result_of((new := sites(nodes=1, empty=True)).begin_restore(store))
        topic.connect(new, *FLAGS)
        eventually(lambda: rows(new) == rows(old))
        # It goes on though nothing has counted the first snapshot. Debezium is restarted for its new settings.
        debezium.stop()
        debezium.start(database, settings)
        before = look(new)[1]
        storm.insist("insert into links values (7002, 7002, 7003); delete from links where id = 7000")
        eventually(lambda: look(new)[1] == before - {(7000, 7001)} | {(7002, 7003)})
        storm.signal("blocking")
        storm.write_much()
        eventually(lambda: look(new)[1] == storm.table())
