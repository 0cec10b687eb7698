"""Other inputs than links, and alerts. test_kafka_security.py has alerts through kills."""

import contextlib
import json
import signal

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
        logins.connect(cluster, "--input", "sightings")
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
