"""`tidewater kafka` between a real broker and real nodes."""

import contextlib
import gzip
import json
import os
import random
import re
import shutil
import signal
import struct
import subprocess
import time
import types
import zlib

import kafka
import pyarrow
import pytest
from broker import Broker, SecondBroker, Topic
from cluster import PROGRAM, Cluster, eventually
from connector import (
    SET_ASIDE,
    Tally,
    expire,
    feed_in_rounds,
    leave_a_round_unsent,
    put,
    refusal,
    star,
    stops_before_it_has,
    wait_for_round,
    wait_until_applied,
    why_it_stops,
)
from kafka.record import default_records
from kafka.record.default_records import DefaultRecordBatchBuilder
from relay import Relay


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
    leave_a_round_unsent(topic, cluster, star(1, 4))
    topic.write(star(5, 6), partition=0)
    late = topic.read(".progress")[-1] | {"spans": [{"start": 7, "end": 9, "last": None}]}
    topic.write([json.dumps(late).encode()], ".progress", partition=0)

    topic.connect(cluster)
    announced = wait_until_applied(cluster, 11)
    assert [sum(it.batches for it in announced), sum(it.changes for it in announced)] == [2, 10]


def test_a_restart_after_the_cluster_forgot_the_last_batch_repeats_nothing(start_cluster, topic):
    cluster = start_cluster(keep="0s")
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
    connector = topic.connect(cluster, SET_ASIDE, stderr=subprocess.PIPE, text=True)

    assert sum(it.changes for it in wait_until_applied(cluster, 3)) == 2
    rejected = topic.read(".rejected")
    assert [(it["partition"], it["offset"]) for it in rejected] == [(1, n) for n in range(1, 6)]
    assert (rejected[0]["value"], rejected[0]["reason"]) == ("0,9,2", "column `delta`: must be 1 or -1, not 2")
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


def test_a_batch_that_was_forgotten_before_its_reply_came_is_not_repeated(start_cluster, topic):
    tally = Tally(cluster := start_cluster(keep="0s"))
    leave_a_round_unsent(topic, cluster, star(1, 1))
    assert put(cluster, f"kafka-{topic.name}", 0, "0,1,1") == 200
    tally.outlive_ids()
    topic.write(star(2, 5))
    topic.connect(cluster)
    tally.reaches(6)


def test_other_rows_under_its_id_stop_the_connector_even_once_they_are_forgotten(start_cluster, topic):
    tally = Tally(cluster := start_cluster(keep="0s"))
    leave_a_round_unsent(topic, cluster, star(1, 1))
    assert put(cluster, f"kafka-{topic.name}", 0, "7,8,1") == 200
    assert "other records" in refusal(topic, cluster)
    tally.outlive_ids()
    assert "other records" in refusal(topic, cluster)


def test_whatever_a_power_cut_takes_from_the_broker_stops_the_connector(start_cluster, broker):
    """One cut for three connectors, since a broker is slow to start."""
    tally = Tally(cluster := start_cluster(keep="0s"))
    with contextlib.ExitStack() as stack:
        topics = [Topic(broker, name) for name in ("lost-rounds", "lost-records", "lost-rival")]
        rounds, records, rival = [stack.enter_context(contextlib.closing(it)) for it in topics]
        on_disk = {}
        for topic, suffix in ((rounds, ".progress"), (records, "")):
            topic.connect(cluster)
            feed_in_rounds(topic, tally, [1, 2])
            on_disk[topic.segment(suffix)] = topic.segment(suffix).stat().st_size
            feed_in_rounds(topic, tally, [3, 4, 5])
            topic.disconnect()
        leave_a_round_unsent(rival, cluster, star(1, 1))
        on_disk[rival.segment(".progress")] = 0

        broker.kill()
        for segment, size in on_disk.items():
            os.truncate(segment, size)
        broker.start()
        for topic in topics:
            topic.open()
        # The lost round's batch arrives late, when another round has taken its id.
        leave_a_round_unsent(rival, cluster, star(2, 1))
        assert put(cluster, "kafka-lost-rival", 0, "0,1,1") == 200
        said = [refusal(records, cluster)]
        for topic in (rounds, records):
            topic.write(star(6, 10), partition=0)

        said += [refusal(rounds, cluster), refusal(records, cluster)]
        tally.outlive_ids()
        said += [refusal(rounds, cluster), refusal(records, cluster)]
        assert all("has lost records" in it for it in said[::2]), said
        assert all("lost the end" in it for it in said[1::2]), said
        assert "other records" in refusal(rival, cluster)
        assert tally.count() == 11


def test_the_progress_log_is_synced_at_every_write(start_cluster, topic):
    topic.write(star(1, 1))
    topic.connect(cluster := start_cluster())
    Tally(cluster).reaches(1)
    log = kafka.admin.ConfigResource(kafka.admin.ConfigResourceType.TOPIC, topic.name + ".progress")
    with topic.broker.admin() as admin:
        settings = admin.describe_configs([log])["topic"][log.name]
    assert settings["flush.messages"]["value"] == "1"


def test_new_brokers_are_not_taken_for_the_old(start_cluster, topic, tmp_path):
    tally = Tally(cluster := start_cluster(keep="0s"))
    topic.connect(cluster)
    feed_in_rounds(topic, tally, [1, 2, 3])
    topic.disconnect()
    tally.outlive_ids()

    with contextlib.ExitStack() as stack:
        new = Broker(tmp_path)
        stack.callback(new.kill)
        new.start()
        namesake = stack.enter_context(contextlib.closing(Topic(new, topic.name)))
        namesake.write(star(4, 10))
        for _ in range(2):
            assert "other brokers" in refusal(namesake, cluster)
        namesake.connect(cluster, "--name", "second")
        tally.reaches(13)


def test_a_topic_that_is_made_again_is_not_read_from_the_old_offset(start_cluster, topic):
    tally = Tally(cluster := start_cluster(keep="0s"))
    topic.connect(cluster)
    feed_in_rounds(topic, tally, [1, 2])
    topic.disconnect()
    tally.outlive_ids()
    topic.delete("")
    topic.open()
    topic.write(star(3, 10), partition=0)

    for _ in range(2):
        assert "was made again" in refusal(topic, cluster)
    topic.connect(cluster, "--name", "made-again")
    tally.reaches(12)


def test_a_restore_that_loses_only_unannounced_batches_stops_the_connector(start_cluster, topic):
    tally = Tally(cluster := start_cluster(keep="0s"))
    running = topic.connect(cluster, stderr=subprocess.PIPE, text=True)
    feed_in_rounds(topic, tally, [1])
    cluster.copy_disks()
    for account in (2, 3, 4):
        topic.write(star(account, 1), partition=0)
        wait_for_round(topic, start=account - 1, end=account)
    cluster.restore_disks()
    topic.write(star(5, 1), partition=0)

    assert "restored from a copy" in why_it_stops(running)
    tally.outlive_ids()
    assert "restored from a copy" in refusal(topic, cluster)


@pytest.mark.parametrize("expired", [0, 6])
def test_a_new_partition_is_read_from_its_very_first_record(start_cluster, topic, expired):
    tally = Tally(cluster := start_cluster())
    topic.connect(cluster)
    feed_in_rounds(topic, tally, [1])
    topic.disconnect()
    with topic.broker.admin() as admin:
        admin.create_partitions({topic.name: kafka.admin.NewPartitions(4)})
        eventually(lambda: topic.open() or len(topic.producer.partitions_for(topic.name)) == 4)
        topic.write(star(2, 10), partition=3)
        admin.delete_records({kafka.TopicPartition(topic.name, 3): expired})

    if expired:
        for _ in range(2):
            assert "offsets 0 to 5" in refusal(topic, cluster)
    else:
        topic.connect(cluster)
        tally.reaches(11)


def test_a_salvaged_cluster_is_sent_what_it_lacks_and_nothing_twice(start_cluster, topic, tmp_path):
    tally = Tally(old := start_cluster(keep="0s"))
    topic.connect(old)
    feed_in_rounds(topic, tally, [1, 2, 3])
    tally.outlive_ids()
    feed_in_rounds(topic, tally, [4])
    old.copy_disks()
    feed_in_rounds(topic, tally, [5, 6, 7])
    topic.disconnect()
    old.stop()

    new = Cluster(tmp_path / "salvaged", "manual")
    subprocess.run([PROGRAM, "salvage", new.folder, *old.folder.glob("copy-*")], check=True)
    try:
        for node in range(3):
            shutil.move(new.folder / f"node-{node}", new.folder / f"data-{node}")
            new.start(node)
        topic.write(star(8, 1))
        topic.connect(new)
        client = new.client()

        def sums():
            client.close(epoch := client.status()["open_epoch"])
            links = client.get(f"/v1/accounts/0/links?epoch={client.wait_for(epoch).epoch}")["links"]
            return {int(link["to"]): link["sum"] for link in links}

        eventually(lambda: 8 in sums())
        assert sums() == dict.fromkeys(range(1, 9), 1)
        eventually(lambda: sums() and topic.read(".announcements")[-1]["cluster"] == client.status()["cluster"])
    finally:
        new.stop()


def test_progress_of_an_earlier_version_is_refused_and_left_alone(start_cluster, topic):
    tally = Tally(cluster := start_cluster())
    topic.write(star(1, 4), partition=0)
    offsets = [{"start": 0, "end": end} for end in (4, 0, 0)]
    cluster_id = cluster.client().status()["cluster"]
    earlier = {"position": 0, "cluster": cluster_id, "topic": topic.name, "offsets": offsets}
    topic.write([json.dumps(earlier).encode()], ".progress", partition=0)

    assert "an earlier version" in refusal(topic, cluster)
    assert (topic.read(".progress"), tally.count()) == ([earlier], 0)


def test_no_header_keeps_a_record_from_being_applied(start_cluster, topic, monkeypatch):
    class NotText(str):
        def encode(self, *_):
            return b"\xff"

    def append(self, offset, timestamp, key, value, headers):
        return plain(self, offset, timestamp, key, value, [("trace", None), (NotText("x"), b"")])

    topic.write(star(1, 10))
    # The producer would refuse these headers, which Kafka and other clients allow.
    plain = DefaultRecordBatchBuilder.append
    monkeypatch.setattr(DefaultRecordBatchBuilder, "append", append)
    topic.write(star(11, 3))
    topic.connect(cluster := start_cluster())
    Tally(cluster).reaches(13)


def test_every_compression_is_read(start_cluster, topic):
    with topic.broker.admin() as admin:
        for index, codec in enumerate(["uncompressed", "gzip", "snappy", "lz4", "zstd"]):
            settings = {"compression.type": codec}
            admin.alter_configs([kafka.admin.ConfigResource("TOPIC", topic.name, settings)])
            topic.write(star(1 + index * 3000, 3000), partition=0)
    topic.connect(cluster := start_cluster())
    Tally(cluster).reaches(15_000)


def test_the_connector_can_write_its_own_topics_with_snappy(start_cluster, topic, tmp_path):
    (properties := tmp_path / "client.properties").write_text(
        f"bootstrap.servers={topic.broker.address}\ncompression.type=snappy\n"
    )
    topic.write([b"malformed " * 100, *star(1, 1)], partition=0)
    topic.connect(cluster := start_cluster(), SET_ASIDE, properties=properties)
    Tally(cluster).reaches(1)
    batch = topic.segment(".rejected").read_bytes()
    assert batch[22] & 7 == 2
    length = batch[61] % 128 + 128 * batch[62]
    assert b"malformed " * 100 in pyarrow.decompress(batch[61:], length, "snappy", asbytes=True)


def snappy(data):
    return pyarrow.compress(data, "snappy", asbytes=True)


def framed_snappy(data, versions=struct.pack(">ii", 1, 1)):
    return b"\x82SNAPPY\0" + versions + struct.pack(">i", len(block := snappy(data))) + block


def gzip_with(flags, fields, data):
    member = gzip.compress(data)
    header = member[:3] + bytes([flags]) + member[4:10] + fields
    return header + struct.pack("<I", zlib.crc32(header))[: flags & 2] + member[10:]


FRAMINGS = {
    "gzip-with-an-unknown-flag": lambda data: gzip_with(0x20, b"", data),
    "gzip-with-every-field": lambda data: gzip_with(0x1F, b"\2\0\0\0name\0comment\0", data),
    "gzip-in-two-members": lambda data: gzip.compress(data[:99]) + gzip.compress(data[99:]),
    "gzip-with-a-member-for-the-first-record": lambda data: (
        gzip.compress(data[: (end := 1 + data[0] // 2)]) + gzip.compress(data[end:])
    ),
    "gzip-with-padding": lambda data: gzip.compress(data) + bytes(32),
    "snappy-unframed": snappy,
    "snappy-in-two-streams": lambda data: framed_snappy(data[:99]) + framed_snappy(data[99:]),
    "snappy-little-endian": lambda data: framed_snappy(data, struct.pack("<ii", 1, 1)),
}


def write_framed(topic, monkeypatch, framing):
    codec = framing.split("-")[0]
    monkeypatch.setattr(default_records, f"{codec}_encode", FRAMINGS[framing])
    monkeypatch.setattr(kafka.codec, "snappy", "is not needed")
    options = dict(bootstrap_servers=topic.broker.address, compression_type=codec, linger_ms=1000)
    topic.producer.close()
    topic.producer = kafka.KafkaProducer(**options)
    topic.write(star(1, 200), partition=0)
    assert topic.segment().stat().st_size < sum(map(len, star(1, 200))), "it is not compressed"


@pytest.mark.parametrize("framing", FRAMINGS)
def test_whatever_framing_a_broker_takes_is_read(start_cluster, topic, monkeypatch, framing):
    write_framed(topic, monkeypatch, framing)
    tally, connector = Tally(cluster := start_cluster()), topic.connect(cluster)
    eventually(lambda: tally.count() >= 200 or connector.poll())
    assert (tally.count(), connector.poll()) == (200, None)


def test_records_that_cannot_be_decompressed_are_never_skipped(start_cluster, topic, monkeypatch):
    write_framed(topic, monkeypatch, "snappy-in-two-streams")
    # The second stream's header is damaged where the broker keeps it, under a checksum that is right.
    with topic.segment().open("r+b") as segment:
        batch = bytearray(segment.read(12))
        batch += segment.read(int.from_bytes(batch[8:]))
        batch[batch.rindex(b"SNAPPY")] = 0
        batch[17:21] = default_records.calc_crc32c(batch[21:]).to_bytes(4)
        os.pwrite(segment.fileno(), batch, 0)
    topic.open()
    topic.write(star(201, 1), partition=0)
    assert "from offset 0: BadCompression" in refusal(topic, cluster := start_cluster())
    assert Tally(cluster).count() == 0


def test_a_backlog_that_compresses_well_is_not_held_in_memory_all_at_once(start_cluster, topic):
    """One fetch brings all of it: 400 MB, in 400 kB."""
    for value in star(1, 400):
        topic.write([value], key=bytes(1_000_000), partition=0)
    connector = topic.connect(cluster := start_cluster())
    Tally(cluster).reaches(400)
    with open(f"/proc/{connector.pid}/status") as status:
        assert int(re.search(r"VmHWM:\s*(\d+) kB", status.read())[1]) < 200_000


def test_connections_that_fall_silent_are_replaced(start_cluster, topic):
    tally = Tally(cluster := start_cluster())
    topic.connect(cluster, through=topic.broker.relay)
    feed_in_rounds(topic, tally, [1])
    topic.broker.relay.silence()
    feed_in_rounds(topic, tally, [2])


def test_a_round_that_does_not_count_spoils_no_other(start_cluster, topic):
    tally = Tally(cluster := start_cluster())
    topic.connect(cluster)
    feed_in_rounds(topic, tally, [1])
    stale = json.dumps(topic.read(".progress")[0]).encode()
    for account in range(2, 7):
        topic.write([stale], ".progress", partition=0)
        feed_in_rounds(topic, tally, [account])
    # Each record took one round that holds it, and none had to be written again.
    spans = [it["spans"][0] for it in topic.read(".progress")]
    assert [it["end"] for it in spans if it["start"] > 0 and it["start"] < it["end"]] == [2, 3, 4, 5, 6]


def test_a_lagging_copy_cannot_hide_a_restore_by_sending_the_last_batch_again(start_cluster, topic):
    tally = Tally(cluster := start_cluster(keep="0s"))
    topic.connect(cluster)
    feed_in_rounds(topic, tally, [1])
    cluster.copy_disks()
    topic.write(star(2, 1), partition=0)
    wait_for_round(topic, start=2, end=2)
    topic.disconnect()

    # This copy writes down the next round, and is then held up by its reports, which nobody reads.
    topic.write([*star(3, 1), *[b"malformed"] * 100], partition=0)
    lagging = topic.connect(cluster, SET_ASIDE, stderr=subprocess.PIPE, text=True, pipesize=4096)
    wait_for_round(topic, start=2, end=103)
    ahead = topic.connect(cluster)
    wait_for_round(topic, start=103, end=103)
    ahead.kill()

    cluster.restore_disks()
    assert "restored from a copy" in why_it_stops(lagging)
    assert "restored from a copy" in refusal(topic, cluster)
    tally.outlive_ids()
    assert "restored from a copy" in refusal(topic, cluster)


def test_the_connector_goes_on_once_the_latest_disks_are_put_back(start_cluster, topic):
    tally = Tally(cluster := start_cluster())
    topic.connect(cluster)
    feed_in_rounds(topic, tally, [1])
    cluster.copy_disks()
    topic.write(star(2, 1), partition=0)
    wait_for_round(topic, start=2, end=2)
    topic.disconnect()

    cluster.swap_disks()
    assert "restored from a copy" in refusal(topic, cluster)
    cluster.swap_disks()
    topic.write(star(3, 1))
    topic.connect(cluster)
    tally.reaches(3)


def test_a_lagging_copy_that_dies_after_sending_cannot_hide_a_restore_either(start_cluster, topic):
    tally = Tally(cluster := start_cluster())
    topic.connect(cluster)
    feed_in_rounds(topic, tally, [1])
    cluster.copy_disks()
    for account in (2, 3):
        topic.write(star(account, 1), partition=0)
        wait_for_round(topic, start=account, end=account)
    topic.disconnect()

    cluster.restore_disks()
    # This is all that the lagging copy lives to do.
    assert put(cluster, f"kafka-{topic.name}", 2, "0,3,1") == 200
    assert "restored from a copy" in refusal(topic, cluster)


def test_two_lagging_copies_cannot_hide_a_restore_between_them(start_cluster, topic):
    tally = Tally(cluster := start_cluster())
    topic.connect(cluster)
    feed_in_rounds(topic, tally, [1])
    topic.disconnect()
    cluster.copy_disks()
    with Relay(cluster.addresses[0]) as relay:
        topic.connect(types.SimpleNamespace(addresses=[relay.address]))
        for account in (2, 3, 4):
            topic.write(star(account, 1), partition=0)
            wait_for_round(topic, start=account, end=account)
        topic.disconnect()
    requests = re.findall(rb"PUT /v1/inputs/links/batches/(\S+)/(\d)(\S*)", b"".join(relay.sent))
    batches = {int(it[1]): b"%s/%s%s" % it for it in requests if b"epoch=" not in it[2]}

    cluster.restore_disks()
    # This is all that the lagging copies live to do: each repeats one request of the connector's.
    for sequence in (2, 3):
        put(cluster, *batches[sequence].decode().split("/", 1), f"0,{sequence + 1},1")
    topic.write(star(5, 1), partition=0)
    assert stops_before_it_has(4, topic, tally), "the second record is lost, and the connector went on"
    assert "restored from a copy" in refusal(topic, cluster)


def test_a_restarted_connector_feeds_no_nodes_from_before_a_change_that_it_heard_of(start_cluster, topic):
    tally = Tally(cluster := start_cluster())
    topic.connect(cluster)
    feed_in_rounds(topic, tally, [1])
    wait_for_round(topic, start=1, end=1)
    topic.disconnect()
    cluster.copy_disks()
    configuration = (path := cluster.folder / "cluster.toml").read_text()
    subprocess.run([PROGRAM, "remove-node", cluster.folder, "2"], check=True)
    before = topic.read(".progress")[-1]
    topic.connect(cluster)
    eventually(lambda: topic.read(".progress")[-1] != before)
    topic.disconnect()

    cluster.stop()
    path.write_text(configuration)
    cluster.restore_disks()
    topic.write(star(2, 1))
    with Relay(cluster.addresses[0]) as relay:
        topic.connect(types.SimpleNamespace(addresses=[relay.address]))
        eventually(lambda: b"a change of nodes" in b"".join(relay.received) or tally.count() > 1)
    assert tally.count() == 1


def test_a_broker_that_does_not_know_it_was_replaced_does_not_stop_the_connector(start_cluster, tmp_path):
    tally = Tally(cluster := start_cluster())
    with contextlib.ExitStack() as stack:
        (tmp_path / "second").mkdir()
        first = Broker(tmp_path)
        first.start()
        stack.callback(first.kill)
        second = SecondBroker(tmp_path / "second", first)
        second.start()
        stack.callback(second.kill)
        names = [f"stale{it}" for it in ("", ".progress", ".rejected", ".announcements")]

        def leaders():
            # A client that is kept may settle on the second broker, and so hear nothing new.
            with first.admin() as admin:
                return [part["leader_id"] for it in admin.describe_topics(names) for part in it["partitions"]]

        with first.admin() as admin:
            eventually(lambda: sum(not it.get("is_fenced") for it in admin.describe_cluster()["brokers"]) == 2)
            admin.create_topics([kafka.admin.NewTopic(name, -1, -1, {0: [2, 1]}) for name in names])
            homes = {"": [2, 1], ".progress": [1], ".rejected": [1], ".announcements": [1]}
            admin.create_topics([kafka.admin.NewTopic(f"known{it}", -1, -1, {0: homes[it]}) for it in homes])
        eventually(lambda: leaders() == [2] * 4)
        topic = stack.enter_context(contextlib.closing(Topic(first, "stale")))
        topic.write(star(1, 1))

        # This copy already knows the old leader, and sleeps through the election.
        known, its_tally = stack.enter_context(contextlib.closing(Topic(first, "known"))), Tally(start_cluster())
        sleeper = known.connect(its_tally.cluster)
        feed_in_rounds(known, its_tally, [1])
        sleeper.send_signal(signal.SIGSTOP)
        known.write(star(2, 1))
        second.relay.cut()
        eventually(lambda: leaders() == [1] * 4)
        topic.open()
        known.open()

        known.write(star(3, 1))
        other_copy = known.connect(its_tally.cluster)
        its_tally.reaches(3)
        other_copy.kill()
        sleeper.send_signal(signal.SIGCONT)
        known.write(star(4, 1))
        eventually(lambda: sleeper.poll() is not None or its_tally.count() >= 4)
        assert (sleeper.poll(), its_tally.count()) == (None, 4)

        for account, (one, other) in enumerate([(second, first), (first, second)], start=2):
            topic.write(star(account, 1))
            connector = topic.connect(cluster, "--brokers", other.address, through=one)
            eventually(lambda: connector.poll() is not None or tally.count() >= account)
            assert (connector.poll(), tally.count()) == (None, account)
            topic.disconnect()


def test_an_expired_partition_may_elect_a_replica_that_was_seen_to_have_it_all_and_no_other(start_cluster, tmp_path):
    tally = Tally(cluster := start_cluster())
    with contextlib.ExitStack() as stack:
        (tmp_path / "second").mkdir()
        (first := Broker(tmp_path)).start()
        stack.callback(first.kill)
        (second := SecondBroker(tmp_path / "second", first)).start()
        stack.callback(second.kill)

        def move_to(replicas):
            with first.admin() as admin:
                admin.alter_partition_reassignments({kafka.TopicPartition("idle", 0): replicas})

        with first.admin() as admin:
            eventually(lambda: sum(not it.get("is_fenced") for it in admin.describe_cluster()["brokers"]) == 2)
            homes = {"": [2, 1], ".progress": [1], ".rejected": [1], ".announcements": [1]}
            admin.create_topics([kafka.admin.NewTopic(f"idle{it}", -1, -1, {0: homes[it]}) for it in homes])
        topic = stack.enter_context(contextlib.closing(Topic(first, "idle")))
        topic.connect(cluster)
        feed_in_rounds(topic, tally, [1])
        wait_for_round(topic, start=1, end=1)
        topic.disconnect()
        expire(topic, before=1)
        connector = topic.connect(cluster, stderr=subprocess.PIPE, text=True)

        def expired_in():
            return topic.read(".progress")[-1]["spans"][0]["expired_in"]

        eventually(lambda: expired_in() is not None)
        before = expired_in()
        move_to([1])
        eventually(lambda: connector.poll() is not None or expired_in() > before)
        assert connector.poll() is None, connector.stderr.read()
        move_to([2])
        assert "--nothing-lost-before 0:1" in why_it_stops(connector)


def test_records_that_replace_expired_ones_and_expire_too_stop_the_connector(start_cluster, topic):
    tally = Tally(cluster := start_cluster())
    topic.connect(cluster)
    feed_in_rounds(topic, tally, [1])
    older = topic.segment().read_bytes()
    feed_in_rounds(topic, tally, [2])
    wait_for_round(topic, start=2, end=2)
    expire(topic, before=2)
    eventually(lambda: topic.read(".progress")[-1]["spans"][0]["seen_in"] is None)
    topic.disconnect()

    # The partition becomes that of a replica which has missed the second record, and the expiry.
    topic.broker.kill()
    folder = topic.segment().parent
    for path in set(folder.iterdir()) - {folder / "partition.metadata"}:
        path.unlink()
    topic.segment().write_bytes(older)
    (folder.parent / "log-start-offset-checkpoint").write_text("0\n0\n")
    topic.broker.start()
    topic.open()
    topic.write(star(3, 2), partition=0)
    expire(topic, before=2)
    assert stops_before_it_has(3, topic, tally), "a record expired unread, and the connector went on"


def test_records_that_take_the_offsets_of_ones_from_before_its_time_stop_the_connector(start_cluster, topic):
    tally = Tally(cluster := start_cluster())
    topic.write(star(1, 1), partition=0)
    expire(topic, before=1)
    topic.connect(cluster)
    topic.write(star(2, 1), partition=1)
    tally.reaches(1)
    topic.disconnect()

    # The partition becomes that of a replica which has missed its only record, and the expiry.
    topic.broker.kill()
    folder = topic.segment().parent
    for path in set(folder.iterdir()) - {folder / "partition.metadata"}:
        path.unlink()
    (folder.parent / "log-start-offset-checkpoint").write_text("0\n0\n")
    topic.broker.start()
    topic.open()
    topic.write(star(3, 2), partition=0)
    assert stops_before_it_has(2, topic, tally), "a record was skipped, and the connector went on"


@pytest.fixture(scope="module")
def cut_topics(broker, tmp_path_factory):
    """Five topics, each with a cluster, after one power cut of the broker, which is slow to start.

    The connectors have read two records of each. The first two topics have lost the last of those,
    and taken another in its place.

    A worker that steals tests may come back to this module, and set this up again with the same broker.
    So each topic takes the numbered name of its folder.
    """
    with contextlib.ExitStack() as stack:
        tallies, on_disk = {}, {}
        for name in ("refilled", "refilled-and-expired", "whole", "expired", "seen"):
            folder = tmp_path_factory.mktemp(name)
            topic = stack.enter_context(contextlib.closing(Topic(broker, folder.name)))
            cluster = Cluster(folder / "cluster", "manual", keep="0s")
            stack.callback(cluster.stop)
            for node in range(3):
                cluster.start(node)
            cluster.form()
            topic.connect(cluster)
            feed_in_rounds(topic, tally := Tally(cluster), [1])
            on_disk[topic] = topic.segment().stat().st_size
            feed_in_rounds(topic, tally, [2])
            wait_for_round(topic, start=2, end=2)
            topic.disconnect()
            tallies[name] = topic, tally

        broker.kill()
        cut = list(on_disk)[:2]
        for topic in cut:
            os.truncate(topic.segment(), on_disk[topic])
        broker.start()
        for topic in on_disk:
            topic.open()
        for topic in cut:
            topic.write(star(3, 1), partition=0)
        yield tallies


def test_a_partition_that_is_refilled_to_its_old_end_stops_the_connector(cut_topics):
    topic, tally = cut_topics["refilled"]
    assert "has lost records" in refusal(topic, tally.cluster)


def test_records_that_replace_lost_ones_and_expire_stop_the_connector(cut_topics):
    topic, tally = cut_topics["refilled-and-expired"]
    topic.write(star(4, 1), partition=0)
    with topic.broker.admin() as admin:
        admin.delete_records({kafka.TopicPartition(topic.name, 0): 2})
    assert stops_before_it_has(3, topic, tally), "a record expired unread, and the connector went on"


def test_an_election_and_an_expiry_that_were_both_missed_take_an_operators_word(cut_topics):
    topic, tally = cut_topics["expired"]
    expire(topic, before=2)
    advice = re.search(r"--nothing-lost-before 0:2:\d+", refusal(topic, tally.cluster))
    topic.connect(tally.cluster, *advice[0].split())
    eventually(lambda: topic.read(".progress")[-1]["spans"][0]["seen_in"] is None)
    topic.disconnect()
    topic.connect(tally.cluster)
    feed_in_rounds(topic, tally, [3])


def test_an_expiry_after_an_election_that_was_seen_stops_nothing(cut_topics):
    topic, tally = cut_topics["seen"]
    before = topic.read(".progress")[-1]
    topic.connect(tally.cluster)
    eventually(lambda: topic.read(".progress")[-1]["spans"] != before["spans"])
    topic.disconnect()
    expire(topic, before=2)
    topic.connect(tally.cluster)
    eventually(lambda: topic.read(".progress")[-1]["spans"][0]["seen_in"] is None)
    feed_in_rounds(topic, tally, [3])


def test_the_connector_knows_its_own_forgotten_batch_after_an_election(cut_topics):
    topic, tally = cut_topics["whole"]
    topic.delete(".rejected")
    leave_a_round_unsent(topic, tally.cluster, star(3, 1))
    assert put(tally.cluster, f"kafka-{topic.name}", 2, "0,3,1") == 200
    tally.outlive_ids()
    topic.write(star(4, 1), partition=0)
    assert not stops_before_it_has(4, topic, tally), "the connector's own batch is applied, and it cannot tell"


def test_the_forgotten_batch_of_a_namesake_is_not_taken_for_the_connectors_own(start_cluster, topic):
    tally = Tally(cluster := start_cluster(keep="0s"))
    leave_a_round_unsent(topic, cluster, star(1, 1))
    assert put(cluster, f"kafka-{topic.name}", 0, "7,8,1") == 200
    tally.outlive_ids()
    topic.write(star(2, 1))
    assert stops_before_it_has(2, topic, tally) or tally.count() >= 3, "its first record was never applied"
