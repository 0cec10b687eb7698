"""`tidewater kafka` between a real broker and real nodes."""

import contextlib
import json
import random
import socket
import subprocess
import time

import kafka
import pytest
from cluster import PROGRAM, TOOLS, eventually, free_ports

SETTINGS = """
process.roles=broker,controller
node.id=1
controller.quorum.voters=1@127.0.0.1:{controller}
controller.listener.names=CONTROLLER
listeners=PLAINTEXT://127.0.0.1:{port},CONTROLLER://127.0.0.1:{controller}
log.dirs={folder}/data
num.partitions=3
offsets.topic.replication.factor=1
transaction.state.log.replication.factor=1
transaction.state.log.min.isr=1
"""


@pytest.fixture(scope="module")
def broker(tmp_path_factory):
    folder, port = tmp_path_factory.mktemp("kafka"), free_ports(2)
    settings = folder / "server.properties"
    settings.write_text(SETTINGS.format(folder=folder, port=port, controller=port + 1))
    java = ["java", "-Xmx512m", "-cp", f"{TOOLS}/kafka/*"]
    format_disk = ["kafka.tools.StorageTool", "format", "-t", "dGlkZXdhdGVyLXRlc3RzMA", "-c"]
    subprocess.run([*java, *format_disk, settings], check=True)
    process = subprocess.Popen([*java, "kafka.Kafka", settings])

    def listening():
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", port)) == 0

    try:
        eventually(listening)
        yield f"127.0.0.1:{port}"
    finally:
        process.kill()
        process.wait()


class Topic:
    """A topic of changes, and the connectors that read it."""

    def __init__(self, broker, name):
        self.broker, self.name, self.connectors = broker, name, []
        self.producer = kafka.KafkaProducer(bootstrap_servers=broker, compression_type="gzip")
        self.producer.partitions_for(name)

    def write(self, values, suffix="", **where):
        sent = [self.producer.send(self.name + suffix, value, **where) for value in values]
        self.producer.flush()
        assert all(future.succeeded() for future in sent)

    def read(self, suffix):
        consumer = kafka.KafkaConsumer(bootstrap_servers=self.broker)
        partition = kafka.TopicPartition(self.name + suffix, 0)
        consumer.assign([partition])
        consumer.seek_to_beginning()
        end = consumer.end_offsets([partition])[partition]
        values = [json.loads(next(consumer).value) for _ in range(end)]
        consumer.close()
        return values

    def connect(self, cluster, **options):
        flags = ["--brokers", self.broker, "--topic", self.name, "--to", ",".join(cluster.addresses)]
        self.connectors.append(subprocess.Popen([PROGRAM, "kafka", *flags], **options))
        return self.connectors[-1]


@pytest.fixture
def topic(broker, request):
    topic = Topic(broker, request.node.name.replace("[", "-").rstrip("]"))
    yield topic
    for connector in topic.connectors:
        connector.kill()
        connector.wait()
    topic.producer.close()


def star(first, count):
    """Links from account 0, in both of the formats."""
    as_json = b'{"from": "0", "to": %d, "delta": 1, "note": "ignored"}'
    return [(as_json if to % 2 else b"0,%d,1") % to for to in range(first, first + count)]


def wait_until_applied(cluster, size):
    """Waits for account 0's ring to reach `size`, and returns every announcement until after."""
    client = cluster.client()
    client.wait_for(0)
    eventually(lambda: client.ring(0).size == size)
    last = client.status()["open_epoch"] + 2
    announcements = client.announcements(0)
    return [next(announcements) for _ in range(last + 1)]


def test_each_record_counts_once_through_crashes_and_a_second_connector(start_cluster, topic):
    cluster, dice = start_cluster(epoch_every="500ms"), random.Random(1)
    running = [topic.connect(cluster), topic.connect(cluster)]
    for step in range(60):
        topic.write(star(1 + step * 200, 200))
        time.sleep(dice.uniform(0, 0.15))
        if step % 3 == 0:
            victim = running.pop(dice.randrange(2))
            assert victim.poll() is None
            victim.kill()
            running.append(topic.connect(cluster))
        if step == 20:
            cluster.kill(0)
        if step == 40:
            cluster.start(0)

    # The ring's size shows that nothing is missing, and the count that nothing came twice.
    announced = wait_until_applied(cluster, 12_001)
    assert sum(it.changes for it in announced) == 12_000

    eventually(lambda: topic.read(".announcements")[-1]["epoch"] >= announced[-1].epoch)
    firsts = dict.fromkeys((it["epoch"], it["digest"]) for it in topic.read(".announcements"))
    assert list(firsts)[: len(announced)] == [(it.epoch, it.digest) for it in announced]


def test_a_round_that_was_written_down_but_never_sent_is_sent(start_cluster, topic):
    cluster = start_cluster(epoch_every="500ms")
    topic.write(star(1, 10), partition=0)
    offsets = [{"start": 0, "end": end} for end in (4, 0, 0)]
    cluster_id = cluster.client().status()["cluster"]
    counts = {"position": 0, "cluster": cluster_id, "topic": topic.name, "offsets": offsets}
    misplaced = counts | {"offsets": [{"start": 7, "end": 9}]}
    topic.write([json.dumps(it).encode() for it in (counts, misplaced)], ".progress", partition=0)

    topic.connect(cluster)
    announced = wait_until_applied(cluster, 11)
    assert [sum(it.batches for it in announced), sum(it.changes for it in announced)] == [2, 10]


def test_a_restart_after_the_cluster_forgot_the_last_batch_repeats_nothing(start_cluster, topic):
    cluster = start_cluster()
    client = cluster.client()
    topic.write(star(1, 10))
    connector = topic.connect(cluster)

    def close_and_count():
        epoch = client.status()["open_epoch"]
        client.close(epoch)
        counted.append(client.wait_for(epoch).changes)
        return sum(counted)

    counted = []
    eventually(lambda: close_and_count() == 10)
    connector.kill()
    for _ in range(700):
        close_and_count()
    topic.write(star(11, 5))
    topic.connect(cluster)
    eventually(lambda: close_and_count() and client.ring(0).size == 16)
    assert close_and_count() == 15


def test_malformed_records_are_reported_and_set_aside(start_cluster, topic):
    cluster = start_cluster(epoch_every="500ms")
    malformed = [b"0,9,2", b'{"from": -1, "to": 2, "delta": 1}', b"\xff" * 500_000, b"", b"0,9,1,1"]
    topic.write([*star(1, 1), *malformed, *star(2, 1)], partition=1)
    connector = topic.connect(cluster, stderr=subprocess.PIPE, text=True)

    assert sum(it.changes for it in wait_until_applied(cluster, 3)) == 2
    rejected = topic.read(".rejected")
    assert [(it["partition"], it["offset"]) for it in rejected] == [(1, n) for n in range(1, 6)]
    assert (rejected[0]["value"], rejected[0]["reason"]) == ("0,9,2", "`delta` must be 1 or -1, not 2")
    connector.kill()
    assert connector.communicate()[1].count("set aside") == 5


def test_progress_with_one_cluster_is_not_taken_for_another(start_cluster, topic):
    first = start_cluster(epoch_every="500ms")
    topic.write(star(1, 3))
    topic.connect(first)
    wait_until_applied(first, 4)
    connector = topic.connect(start_cluster(), stderr=subprocess.PIPE, text=True)
    assert "--name" in connector.communicate()[1]
    assert connector.returncode == 1


def test_a_cluster_restored_from_a_copy_stops_the_connector_at_every_start(start_cluster, topic):
    cluster = start_cluster(epoch_every="200ms")
    cluster.copy_disks()
    topic.write(star(1, 3))
    running = topic.connect(cluster, stderr=subprocess.PIPE, text=True)
    last = wait_until_applied(cluster, 4)[-1]
    eventually(lambda: topic.read(".announcements")[-1]["epoch"] >= last.epoch)

    cluster.restore_disks()
    assert "restored from a copy" in running.communicate(timeout=120)[1]
    topic.write(star(4, 3))
    again = topic.connect(cluster, stderr=subprocess.PIPE, text=True)
    assert "restored from a copy" in again.communicate(timeout=120)[1]
    assert (running.returncode, again.returncode) == (1, 1)
    client = cluster.client()
    assert client.ring(4, client.wait_for(client.status()["open_epoch"]).epoch).size == 1


@pytest.mark.parametrize("links", [10, 100_000])
def test_nothing_of_an_aborted_transaction_is_applied(start_cluster, topic, links):
    cluster = start_cluster()
    writer = kafka.KafkaProducer(bootstrap_servers=topic.broker, transactional_id=topic.name)
    writer.init_transactions()
    writer.begin_transaction()
    for value in star(1, links):
        writer.send(topic.name, value, partition=0)
    writer.flush()
    writer.abort_transaction()
    writer.close()

    connector = topic.connect(cluster, stderr=subprocess.PIPE, text=True)
    with contextlib.suppress(subprocess.TimeoutExpired):
        connector.wait(30)
    cluster.client().close(0)
    assert cluster.client().wait_for(0).changes == 0
    assert connector.returncode == 1 and "transactional" in connector.stderr.read()
