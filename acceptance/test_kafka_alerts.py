"""Other inputs than links, and alerts. test_kafka_security.py has alerts through kills."""

import contextlib
import json
import signal
from collections.abc import Callable
from pathlib import Path
from typing import Any

from backup_sites import Site, result_of
from broker import Topic
from cluster import eventually
from connector import Tally, feed_in_rounds, refusal


def test_text_ids_times_and_booleans_go_in_and_an_alert_comes_out(start_cluster, broker):
    tally = Tally(cluster := start_cluster(more_flags=["--ids", "text", "--kinds", "customer,device"]))
    ann, bob, cy, phone = 'customer:Ann "é", Jr\n', "customer:bob", "customer:cy", "device:1"
    schema = {"fields": [{"field": "until", "name": "org.apache.kafka.connect.data.Timestamp"}]}
    seen = [
        {"from": ann, "to": phone, "until": "2999-01-01T00:00:00Z"},
        {"schema": schema, "payload": {"from": bob, "to": phone, "until": 30_000_000_000_000}},
        {"schema": schema, "payload": {"from": cy, "to": phone, "until": 30_000_000_000}},
        {"from": "card:1", "to": phone, "until": "2999-01-01T00:00:00Z"},
    ]
    with contextlib.closing(Topic(broker, "logins")) as logins, contextlib.closing(Topic(broker, "cases")) as cases:
        logins.write([json.dumps(it).encode() for it in seen], partition=0)
        logins.connect(cluster, "--input", "sightings", "--set-aside-before", "0:4")
        tally.reaches(3)
        cases.write([json.dumps({"account": it, "value": it == bob}).encode() for it in (bob, cy)])
        cases.connect(cluster, "--input", "flags", "--alerts", "--max-size", "50")
        tally.reaches(5)

        [alert] = eventually(cases.alerts)
        assert (alert["flagged_members"], set(alert["joined"])) == ([bob], {ann, bob, phone})
        assert [it["offset"] for it in logins.read(".rejected")] == [3]
        assert "has fed the input `flags`" in refusal(cases, cluster, "--input", "ignored")


def test_a_copy_that_wakes_repeats_no_alert_and_takes_over_when_the_other_dies(start_cluster, topic):
    tally = Tally(cluster := start_cluster())
    cluster.client().send([(0, True)], input="flags")
    tally.reaches(1)
    sleeper = topic.connect(cluster, "--alerts")
    eventually(topic.alerts)

    sleeper.send_signal(signal.SIGSTOP)
    other = topic.connect(cluster, "--alerts")
    feed_in_rounds(topic, tally, [1, 2])
    eventually(lambda: len(topic.alerts()) >= 3)
    other.kill()
    sleeper.send_signal(signal.SIGCONT)
    feed_in_rounds(topic, tally, [3])
    eventually(lambda: topic.alerts()[-1]["size"] == 4)
    assert [it["joined"] for it in topic.alerts()] == [["0"], ["1"], ["2"], ["3"]]


def test_alerts_that_the_cluster_no_longer_keeps_leave_a_record_of_the_gap(start_cluster, topic):
    tally = Tally(cluster := start_cluster(keep="0s"))
    cluster.client().send([(7, True)], input="flags")
    tally.outlive_ids()
    cluster.client().send([(8, True)], input="flags")
    tally.count()

    topic.connect(cluster, "--alerts")
    eventually(lambda: any("ring" in it for it in topic.alerts()))
    *gaps, alert = topic.alerts()
    assert gaps[0]["gap"] == {"first": 0, "last": gaps[0]["epoch"] - 1} and alert["ring"] == "8"


def standing(records: list[dict[str, Any]]) -> list[dict[str, Any]]:
    """What a reader keeps, if it heeds withdrawals."""
    kept: list[dict[str, Any]] = []
    for record in records:
        if withdrawn := record.get("withdrawn"):
            assert not withdrawn["perhaps_earlier"]
            kept = [it for it in kept if it["epoch"] < withdrawn["from"]]
        kept.append(record)
    return kept


def test_each_restore_withdraws_the_alerts_and_announcements_that_its_history_lacks(
    sites: Callable[..., Site], folder: Path, topic: Topic
) -> None:
    def flag(site: Site, account: int) -> None:
        client = site.client()
        client.close(epoch := client.send([(account, True)], input="flags"))
        chain = client.wait_for(epoch).chain
        eventually(lambda: any(it.get("ring") == str(account) for it in topic.alerts()))
        eventually(lambda: any(it["chain"] == chain for it in topic.read(".announcements")))
        published = [it["chain"] for it in standing(topic.read(".announcements"))]
        assert list(dict.fromkeys(published)) == [client.wait_for(it).chain for it in range(epoch + 1)]

    topic.connect(old := sites(nodes=1), "--alerts")
    for account in 1, 2:
        flag(old, account)
        Tally(old).count(closes=3)
        old.back_up((folder / str(account)).as_uri())
    flag(old, 3)
    for backup, flagged in ("1", [1, 4]), ("2", [1, 2, 5]):
        topic.disconnect()
        result_of((new := sites(nodes=1, empty=True)).begin_restore((folder / backup).as_uri()))
        topic.connect(new, "--alerts")
        flag(new, flagged[-1])
        assert [int(it["ring"]) for it in standing(topic.alerts()) if "ring" in it] == flagged

    topic.disconnect()
    topic.connect(new, "--alerts")
    flag(new, 6)
    assert ["withdrawn" in it for it in topic.alerts() if "gap" in it] == [True, True]
